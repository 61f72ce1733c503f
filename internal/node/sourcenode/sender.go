package sourcenode

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/monitor"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	resolveEvery = 5 * time.Second
	// Most of a large source's time goes to the kernel's sending, so that is shared among so many sockets.
	lanes = 4
	// manyFrames is from how many in one flush it is worth waking other threads. That is about 2,000 channels.
	manyFrames = 1000
)

// sender puts frames into datagrams. Its sockets are not connected, so an encoder that is down is no error.
// Only resolve is safe for concurrent use.
type sender struct {
	creds      *pki.Credentials
	complaints *monitor.Complaints
	targets    sync.Map // an encoder's name to its *target
	lanes      [lanes]lane
}

type target struct {
	name       string
	given      string // the address in the plan
	address    *net.UDPAddr
	codec      *feed.Codec
	lane       *lane
	site       outcome.Site
	deliveries *source.Deliveries
}

// lane is a socket, and the frames that wait to leave by it.
type lane struct {
	socket   *net.UDPConn
	frames   []feed.Frame
	batches  []batch
	datagram []byte
}

// batch is a lane's frames [from, to), which are for one encoder.
type batch struct {
	target   *target
	from, to int
}

func newSender(creds *pki.Credentials, log *slog.Logger) (*sender, error) {
	s := &sender{creds: creds, complaints: monitor.NewComplaints(log)}
	for i := range s.lanes {
		socket, err := net.ListenUDP("udp", nil)
		if err != nil {
			s.close()
			return nil, err
		}
		_ = socket.SetReadBuffer(receiptsBuffer) // with less, more receipts are lost while the source is busy
		s.lanes[i].socket = socket
	}
	return s, nil
}

func (s *sender) close() {
	for _, l := range s.lanes {
		if l.socket != nil {
			_ = l.socket.Close()
		}
	}
}

// resolve looks up the addresses of the encoders that are new or have moved, or else of all. One that cannot be found keeps its last.
func (s *sender) resolve(c *config.Cluster, all bool) {
	count := 0
	for i, site := range c.Sites {
		for _, e := range site.Encoders {
			count++
			known := s.target(e.Name)
			if !all && known != nil && known.given == e.Address {
				continue
			}
			address, err := net.ResolveUDPAddr("udp", e.Address)
			if err != nil {
				s.complain(e.Name, err)
				continue
			}
			codec := feed.NewCodec(func() []byte { return s.creds.FeedKey(site.Name) })
			deliveries := new(source.Deliveries)
			if known != nil {
				deliveries = known.deliveries
			}
			s.targets.Store(e.Name, &target{e.Name, e.Address, address, codec, &s.lanes[count%lanes], outcome.Site(i), deliveries})
		}
	}
}

// target returns nil for an encoder whose address has never been found.
func (s *sender) target(encoder string) *target {
	found, _ := s.targets.Load(encoder)
	to, _ := found.(*target)
	return to
}

// send keeps frames for the next flush.
func (s *sender) send(_ outcome.Site, encoder string, frames []feed.Frame) {
	to := s.target(encoder)
	if to == nil {
		return
	}
	l := to.lane
	l.batches = append(l.batches, batch{to, len(l.frames), len(l.frames) + len(frames)})
	l.frames = append(l.frames, frames...)
}

// flush returns once every frame has left. So a slow network holds up the core, which records that as its own lateness.
func (s *sender) flush() {
	waiting := 0
	for i := range s.lanes {
		waiting += len(s.lanes[i].frames)
	}
	var others sync.WaitGroup
	for i := range s.lanes {
		if waiting >= manyFrames && i < lanes-1 {
			others.Go(func() { s.empty(&s.lanes[i]) })
		} else {
			s.empty(&s.lanes[i])
		}
	}
	others.Wait()
}

func (s *sender) empty(l *lane) {
	now := time.Now()
	for _, b := range l.batches {
		for some := range slices.Chunk(l.frames[b.from:b.to], feed.MaxFrames) {
			l.datagram = b.target.codec.Append(l.datagram[:0], some)
			b.target.deliveries.Sent(feed.IDOf(l.datagram), some, now)
			s.write(b.target, l.datagram)
		}
	}
	l.frames, l.batches = l.frames[:0], l.batches[:0]
}

func (s *sender) sendCue(encoder string, c feed.Cue) {
	to := s.target(encoder)
	if to != nil {
		s.write(to, to.codec.AppendCue(nil, c))
	}
}

func (s *sender) write(to *target, datagram []byte) {
	_, err := to.lane.socket.WriteToUDP(datagram, to.address)
	if err != nil {
		s.complain(to.name, err)
	}
}

func (s *sender) complain(encoder string, cause error) {
	s.complaints.Add("frames cannot be sent", "encoder", encoder, "cause", cause)
}
