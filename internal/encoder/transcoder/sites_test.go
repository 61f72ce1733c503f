package transcoder_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/encoder/evidence"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
)

const (
	second    = "udp://:5001"
	frameTime = 40 * time.Millisecond
)

// sites is three transcoders with their real voters, on a fake clock.
type sites struct {
	t       *testing.T
	frame   int
	cfg     *config.Channel
	senders []*sender
	at      [outcome.Sites]*place
	cutOff  bool                // the voters do not hear each other
	down    [outcome.Sites]bool // a site's store is

	isUpgrading    bool // a store of 9b6c3242 is still running
	hasTiebreaker  bool // the first site breaks ties
	statesEvidence bool
	readings       int                               // that a meter makes in a frame's time; by default it barely keeps up with sound
	answerAsks     func([]wire.Pending, *wire.Reply) // may be nil
}

// place is one of the sites.
type place struct {
	*site
	voter   anchor.Voter
	saved   []byte // its record
	ffmpegs []*concealer
	skew    time.Duration // of its hosts' clocks

	report wire.ProgressReport
}

// sender sends one programme. Each picture holds the sender's place in the list, and its own number.
type sender struct {
	address   string
	programme byte
	beside    []byte // other programmes that its tables list
	sounds    []byte // the low bytes of their PIDs
	shift     timeline.PTS
	ahead     int // by how many pictures it is
	keyEvery  int // 0 for the usual
	stopped   [outcome.Sites]bool
	muxer     mpegts.Muxer
	soundSent timeline.PTS
	extra     []byte // is sent once

	decodedAhead int // by how many frames its pictures' decode times are earlier
}

func newSites(t *testing.T, edit func(*config.Feed), senders ...*sender) *sites {
	all := &sites{t: t, senders: senders}
	for i := range all.at {
		all.at[i] = &place{}
		all.restart(i)
	}
	for _, s := range senders {
		s.muxer.AppendTables(nil, nil)
	}
	all.change(func(f *config.Feed) { f.FindOffset = true; edit(f) })
	return all
}

func withBackup(f *config.Feed) { f.Backups = [3]string{second, second, second} }

func (all *sites) now(i int) timeline.Instant {
	since := time.Duration(all.frame) * frameTime
	return timeline.Instant{Mono: time.Hour + since, Wall: time.Unix(2*first, 0).Add(since + all.at[i].skew)}
}

// restart gives a site a new encoder.
func (all *sites) restart(i int) {
	p, old := all.at[i], all.at[i].site
	p.ffmpegs = nil
	disk := disktest.Memory{}
	if old != nil {
		disk = old.disk
	}
	p.site = newSiteOn(all.t, disk, all.cfg, timeline.NewRatio(25, 1), 0, all.now(i), func(_ *site, r *transcoder.Run) transcoder.Process {
		if all.statesEvidence {
			r.Measure()
		}
		p.ffmpegs = append(p.ffmpegs, &concealer{run: r})
		return p.ffmpegs[len(p.ffmpegs)-1]
	})
	p.hasVoter = true
	p.uploader.State = func(_ string, reports []wire.ProgressReport) { p.report = reports[0] }
	if old == nil {
		all.cfg = p.cfg
		return
	}
	p.copies, p.keepsFirst = old.copies, old.keepsFirst
}

// restartStore leaves a site's voter with what it has saved.
func (all *sites) restartStore(i int) {
	p := all.at[i]
	p.voter = anchor.Voter{}
	p.voter.Code(codec.Reader(p.saved))
}

func (all *sites) change(edit func(*config.Feed)) {
	next, feed := *all.cfg, *all.cfg.Feed
	edit(&feed)
	next.Feed, all.cfg = &feed, &next
	for _, p := range all.at {
		p.Configure(all.cfg, time.Minute, tenures)
	}
}

func (all *sites) scene(i int) *anchor.Scene {
	now := all.now(i)
	s := &anchor.Scene{Now: now.Mono, Host: now.Wall.Sub(all.cfg.Epoch), Channel: all.cfg, MaxSkew: 2 * time.Minute, Me: outcome.Site(i), Member: true, Token: 1, MayVote: true, Upgraded: true, Accounted: !all.isUpgrading}
	s.BreaksTie = all.hasTiebreaker && i == 0
	for other := range outcome.Site(outcome.Sites) {
		if other != s.Me && !all.cutOff && !all.down[other] {
			s.Live = s.Live.With(other)
		}
	}
	return s
}

// run goes on to a frame of a slot.
func (all *sites) run(slot, frame int) {
	for ; all.frame < slot*perSlot+frame; all.frame++ {
		for name, s := range all.senders {
			address, _ := config.ParseFeedAddress(s.address)
			packets := s.packets(name, all.frame+s.ahead)
			for i, p := range all.at {
				if !s.stopped[i] {
					p.Transcoder.Receive(address, packets, all.now(i))
				}
			}
		}
		for i := range all.at {
			all.step(i)
		}
	}
}

func (all *sites) step(i int) {
	p, now, scene := all.at[i], all.now(i), all.scene(i)
	running := p.ffmpegs
	p.ffmpegs = nil // what one gives may start another
	running = slices.DeleteFunc(running, func(c *concealer) bool {
		finished := c.finished && !c.paused
		if all.statesEvidence {
			c.run.Measured(make([]evidence.Reading, cmp.Or(all.readings, 10)), now)
		}
		c.work(now)
		return finished
	})
	p.ffmpegs = append(running, p.ffmpegs...)
	p.Tick(now)
	p.deliver(now)
	p.report.Feeds = nil
	p.uploader.Report(now.Mono)
	if all.down[i] {
		return
	}
	if p.report.Feeds != nil {
		p.voter.Observe(p.report.Feeds, scene)
	}
	do := p.voter.Step(scene)
	if do.Save {
		var c codec.Coder
		p.voter.Code(&c)
		p.saved = c.Buf
	}
	for to, message := range do.Tell {
		if message != nil && !all.cutOff && !all.down[to] {
			all.at[to].voter.Hear(scene.Me, message, all.scene(to))
		}
	}
	if p.report.Feeds != nil {
		reply := wire.Reply{Channel: all.cfg.ID(), Anchors: p.voter.Answer(scene)}
		if all.answerAsks != nil {
			all.answerAsks(p.report.Asks, &reply)
		}
		p.uploader.Replied("store", []wire.Reply{reply})
	}
}

func (s *sender) stop(stopped bool) { s.stopped = [3]bool{stopped, stopped, stopped} }

// Programme n has its map on the PID 0x20+n, its pictures on 0x200+n, and its cues on 0x300.
func (s *sender) tables(frame int) (packets []byte) {
	association := []byte{0, 0xb0, 0, 0, 1, 0xc1, 0, 0}
	for _, n := range slices.Sorted(slices.Values(append([]byte{s.programme}, s.beside...))) {
		association = append(association, 0, n, 0xe0, 0x20+n)
	}
	table := []byte{2, 0xb0, 0, 0, s.programme, 0xc1, 0, 0, 0xff, 0xff, 0xf0, 0, 0x1b, 0xe2, s.programme, 0xf0, 0, 0x86, 0xe3, 0, 0xf0, 0}
	for _, pid := range s.sounds {
		table = append(table, 0x0f, 0xe1, pid, 0xf0, 0)
	}
	for pid, section := range [][]byte{association, table} {
		section[2] = byte(len(section) + 1)
		packets = append(packets, packetOf(pid*(0x20+int(s.programme)), frame, binary.BigEndian.AppendUint32(section, mpegts.CRC(section)))...)
	}
	return packets
}

func (s *sender) packets(name, frame int) []byte {
	packets := s.tables(frame)
	data := binary.BigEndian.AppendUint32([]byte{0, 0, 1, 1, 0x80, 0xff}, uint32(name+1)<<28|uint32(frame))
	if frame%cmp.Or(s.keyEvery, keyEvery) == 0 {
		data[3] = 5
	}
	send := func(pid uint16, pts, dts timeline.PTS, data []byte) {
		packets = s.muxer.AppendUnit(packets, mpegts.Unit{Stream: &mpegts.Stream{PID: pid}, Timed: true, PTS: pts, DTS: dts, Data: data}, firstPTS+s.shift)
	}
	now := timeline.PTS(frame * frameTicks)
	send(0x200+uint16(s.programme), now, now-timeline.PTS(s.decodedAhead*frameTicks), append(data, 0xff))
	for s.soundSent = max(s.soundSent, (now-frameTicks)/soundTicks*soundTicks); s.soundSent <= now; s.soundSent += soundTicks {
		for _, pid := range s.sounds {
			send(0x100+uint16(pid), s.soundSent, s.soundSent, []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, pid})
		}
	}
	packets, s.extra = append(packets, s.extra...), nil
	return packets
}

func packetOf(pid, count int, section []byte) []byte {
	header := []byte{0x47, 0x40 | byte(pid>>8), byte(pid), 0x10 | byte(count&15), 0}
	return slices.Concat(header, section, bytes.Repeat([]byte{0xff}, mpegts.PacketSize))[:mpegts.PacketSize]
}

// shown is what a slot has. Its zero value is a gap.
type shown struct {
	sender, shift int  // counted from 1; how many pictures later than the frame's own number
	sound         byte // the low byte of its PID
}

func (p *place) shown(t *testing.T, slot int) (s shown) {
	t.Helper()
	if chunks := p.copies[1][first+int64(slot)]; chunks != nil {
		last := chunks[len(chunks)-1]
		s.sound = last[len(last)-1]
	}
	chunks := p.copies[0][first+int64(slot)]
	if chunks == nil {
		return s
	}
	samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
	opening := int(binary.BigEndian.Uint32(samples[0].Data))
	for i, sample := range samples {
		if got := int(binary.BigEndian.Uint32(sample.Data)); got != opening+i {
			t.Errorf("slot %d starts with picture %x, and its frame %d is %x", slot, opening, i, got)
		}
	}
	s.sender, s.shift = opening>>28, opening%(1<<28)-slot*perSlot
	return s
}

// expect demands that every site has made each of the slots [from, to) alike, from one sender with its first sound. With 0 they are gaps.
func (all *sites) expect(sender, from, to int) {
	all.t.Helper()
	for slot := from; slot < to; slot++ {
		var want shown
		if sender > 0 {
			want = shown{sender, all.at[0].shown(all.t, slot).shift, all.senders[sender-1].sounds[0]}
		}
		for i, p := range all.at {
			if got := p.shown(all.t, slot); got != want {
				all.t.Fatalf("site %d has %+v in slot %d, want %+v\n%s", i, got, slot, want, &p.log)
			}
		}
	}
}
