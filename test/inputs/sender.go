package inputs

import (
	"net"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/test/rig"
)

const sendEvery, tablesEvery = 10 * time.Millisecond, 100 * time.Millisecond

// Sender is a head end with a path of its own to each site. A method acts at once on the sites that it is given,
// counted from 0, or on all three if it is given none. Whatever happens, the programme goes on in real time.
type Sender struct {
	t  testing.TB
	mu sync.Mutex

	position time.Duration // in the programme
	at       time.Time     // when it was there
	toGain   time.Duration
	gainRate float64
	paths    [outcome.Sites]path
}

type path struct {
	address   *net.UDPAddr
	programme *encoded
	next      *encoded // takes its place at a keyframe
	stopped   bool
	shift     timeline.PTS
	delay     time.Duration
	alter     func(mpegts.Unit, []byte) []byte

	muxer    mpegts.Muxer
	sentTo   time.Duration // of the programme
	tabledAt time.Duration
	tables   byte // how often they have been sent
}

// newSender returns one that shows picture 0 at a time, with a timestamp, and sends to three ports in a row.
func newSender(t testing.TB, p Programme, zero time.Time, pts timeline.PTS, port int) *Sender {
	s := &Sender{t: t, at: zero}
	s.Replace(p)
	for i := range s.paths {
		to := &s.paths[i]
		to.address, to.shift, to.sentTo = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port + i}, pts-firstPTS, time.Since(zero)
		to.muxer.AppendTables(nil, to.programme.streams)
	}
	return s
}

// Inputs returns the address at each site.
func (s *Sender) Inputs() (addresses [outcome.Sites]string) {
	for i := range s.paths {
		addresses[i] = "udp://" + s.paths[i].address.String()
	}
	return addresses
}

// Stop sends nothing more, until Resume.
func (s *Sender) Stop(sites ...int) { s.change(sites, func(p *path) { p.stopped = true }) }

// Resume undoes Stop.
func (s *Sender) Resume(sites ...int) { s.change(sites, func(p *path) { p.stopped = false }) }

// Jump moves the timestamps, as a head end's restart does.
func (s *Sender) Jump(by time.Duration, sites ...int) {
	s.change(sites, func(p *path) { p.shift += timeline.PTSOf(by) })
}

// Delay makes paths take so long from now on.
func (s *Sender) Delay(by time.Duration, sites ...int) {
	s.change(sites, func(p *path) { p.delay = by })
}

// Replace sends another programme with the same timestamps, in mid-group. List it in Channel.Others, or it takes a second to encode.
func (s *Sender) Replace(with Programme, sites ...int) {
	programme, err := with.encoded()
	rig.Must(s.t, err)
	s.change(sites, func(p *path) { p.programme = programme })
}

// Splice is Replace from the next keyframe on, so that a site sees no damage. Both programmes have the same codec.
func (s *Sender) Splice(with Programme, sites ...int) {
	programme, err := with.encoded()
	rig.Must(s.t, err)
	s.change(sites, func(p *path) { p.next = programme })
}

// Damage has a function return what arrives of each unit's packets. With nil, they all arrive again.
func (s *Sender) Damage(alter func(u mpegts.Unit, packets []byte) []byte, sites ...int) {
	s.change(sites, func(p *path) { p.alter = alter })
}

// Gain makes the head end's clock run fast, until it has gained so much on the hosts' in a time.
func (s *Sender) Gain(by, over time.Duration) {
	s.change(nil, func(*path) { s.toGain, s.gainRate = by, by.Seconds()/over.Seconds() })
}

func (s *Sender) change(sites []int, edit func(*path)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.paths {
		if len(sites) == 0 || slices.Contains(sites, i) {
			edit(&s.paths[i])
		}
	}
}

// play sends until the test ends.
func (s *Sender) play() {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	rig.Must(s.t, err)
	go func() {
		defer conn.Close()
		for ; s.t.Context().Err() == nil; time.Sleep(sendEvery) {
			s.sendDue(conn)
		}
	}()
}

func (s *Sender) sendDue(conn *net.UDPConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	gained := max(min(time.Duration(float64(now.Sub(s.at))*s.gainRate), s.toGain), 0)
	s.position, s.toGain, s.at = s.position+now.Sub(s.at)+gained, s.toGain-gained, now
	for i := range s.paths {
		p := &s.paths[i]
		for datagram := range slices.Chunk(p.packetsTo(s.position-p.delay), mpegts.Datagram) {
			if !p.stopped {
				_, _ = conn.WriteToUDP(datagram, p.address) // nobody may be listening
			}
		}
	}
}

// packetsTo returns those that are due before a position, and have not been returned yet.
func (p *path) packetsTo(position time.Duration) (packets []byte) {
	if position-p.tabledAt >= tablesEvery {
		packets = new(mpegts.Muxer).AppendTables(nil, p.programme.streams)
		for packet := range slices.Chunk(packets, mpegts.PacketSize) {
			packet[3] |= p.tables & 15 // its continuity counter
		}
		p.tabledAt, p.tables = position, p.tables+1
	}
	units := p.programme.units
	for _, u := range units[sort.Search(len(units), func(i int) bool { return due(units[i]) >= p.sentTo }):] {
		if due(u) >= position {
			break
		}
		if u.Key && p.next != nil {
			p.programme, p.next, p.sentTo = p.next, nil, due(u)
			return append(packets, p.packetsTo(position)...)
		}
		muxed := p.muxer.AppendUnit(nil, u, p.shift)
		if p.alter != nil {
			muxed = p.alter(u, muxed)
		}
		packets = append(packets, muxed...)
	}
	p.sentTo = max(p.sentTo, position)
	return packets
}
