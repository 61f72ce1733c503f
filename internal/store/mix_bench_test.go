package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/test/sample"
)

// BenchmarkChannelSlot is what one store's core spends on one slot of one small channel, with all that its host and four regions ask of it.
// Encoders differ and epochs are spread. There are so many channels that each is out of the processor's cache when its turn comes, as in a real store.
func BenchmarkChannelSlot(b *testing.B) {
	for _, tracks := range []int{6, 1} {
		b.Run(fmt.Sprint(tracks, "-tracks"), func(b *testing.B) {
			const channels = 1000
			m := newMix(b, channels, tracks)
			m.run(30 * time.Second)
			b.ReportAllocs()
			for b.Loop() {
				m.run(m.ch.Duration())
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*channels*outcome.Sites), "µs/channel-slot")
			m.expectLive()
		})
	}
}

// mix is a trio with the encoders and packagers of many channels.
type mix struct {
	*trio
	byEpoch [config.Epochs][]*config.Channel
	unread  [outcome.Sites][]Ref // spare copies that are whole
	terms   wire.Terms
	inits   [][]byte // by track

	restarts bool // the first store's disk is kept
	paused   bool // no region is heard
}

func newMix(tb testing.TB, channels, tracks int) *mix {
	m := &mix{trio: newTrio(tb), terms: wire.Terms{Serial: 1}}
	cluster, everything := *m.cluster, span.Range(0, config.Forever)
	cluster.Channels, cluster.Regions, cluster.ArchiveSpan, cluster.Retention = nil, nil, 5, 20*time.Second
	for _, name := range []string{"north", "east", "south", "west"} {
		cluster.Regions = append(cluster.Regions, config.Region{Name: name, Packagers: []config.Packager{{Name: name, Region: name}}})
		m.terms.Duties = append(m.terms.Duties, wire.Duty{Region: name, Keeps: wire.Lasting, Wanted: everything, Owed: everything})
	}
	ladder := slices.Repeat(m.ch.Tracks, tracks)
	ladder[tracks-1].Kind = config.Audio
	for i := range ladder {
		ladder[i].Width, ladder[i].Height = 640, 360
		m.inits = append(m.inits, sample.Init(&ladder[i]))
	}
	for i := range channels {
		ch := *m.ch
		ch.Name, ch.Order, ch.Tracks = fmt.Sprint("channel", i), [outcome.Sites]outcome.Site{}, slices.Clone(ladder)
		ch.Epoch = ch.Epoch.Add(time.Duration(i%config.Epochs) * ch.Duration() / config.Epochs)
		cluster.Channels, m.byEpoch[i%config.Epochs] = append(cluster.Channels, &ch), append(m.byEpoch[i%config.Epochs], &ch)
	}
	m.cluster = &cluster
	for _, h := range m.hosts {
		h.saved = Saved{Batches: [][]byte{Format().Records}}
		h.mustOpen()
		for _, ch := range cluster.Channels {
			for track := range tracks {
				m.check(h.PutInit(ch, track, m.inits[track], m.now))
			}
		}
	}
	return m
}

func (m *mix) run(d time.Duration) {
	for end := m.now.Mono + d; m.now.Mono < end; {
		m.trio.run(TickEvery)
		for site, h := range m.hosts {
			h.fetched, h.streamed, h.released, m.sent = nil, nil, nil, nil
			if site > 0 || !m.restarts {
				h.saved = Saved{}
			}
			m.settleUnread(site)
			if m.now.Mono%StateEvery == 0 {
				m.report(h)
			}
			if m.now.Mono%(StateEvery/2) == 0 {
				h.ReservedRoom()
			}
			for _, channels := range m.byEpoch {
				m.play(site, channels)
			}
		}
	}
}

// play does what is due at one site on the channels of one epoch.
func (m *mix) play(site int, channels []*config.Channel) {
	if len(channels) == 0 {
		return
	}
	n := channels[0].SlotAt(m.now.Wall)
	switch m.now.Wall.Sub(channels[0].Start(n)).Truncate(TickEvery) {
	case 3 * TickEvery:
		for _, ch := range channels {
			m.upload(site, ch, n-1)
		}
	case 10 * TickEvery:
		m.ask(m.hosts[site], channels, n, true)
	case 60 * TickEvery:
		m.ask(m.hosts[site], channels, n, false)
	}
}

// upload ends slot n at a site, and begins the next.
func (m *mix) upload(site int, ch *config.Channel, n timeline.Slot) {
	h := m.hosts[site]
	unneeded := h.MayLeaveUnread(ch, n, m.now)
	for track := range ch.Tracks {
		if ref := (Ref{Channel: ch, Track: track, Slot: n}); unneeded {
			m.unread[site] = append(m.unread[site], ref)
		} else if n >= ch.First {
			m.complete(site, ref)
		}
	}
	h.MayLeaveUnread(ch, n+1, m.now)
	for track := range ch.Tracks {
		_, err := h.Begin(Ref{Channel: ch, Track: track, Slot: n + 1}, m.now)
		m.check(err)
	}
}

func (m *mix) complete(site int, ref Ref) {
	file := uint32(ref.Slot/30 + 10)
	at := Location{First: file, File: file, Offset: uint32(ref.Slot) * 7919 % (1 << 26)}
	m.check(m.hosts[site].Complete(ref, Copy{Value: valueAt(site, ref), At: at}, m.inits[ref.Track], m.now))
}

// valueAt makes up that of a site's copy, cheaply. It compresses as little as a real one.
func valueAt(site int, ref Ref) (v outcome.Value) {
	var dice rand.PCG
	dice.Seed(ref.Channel.ID(), uint64(ref.Slot)<<16|uint64(ref.Track<<8|site))
	var noise [40]byte
	for i := 0; i < len(noise); i += 8 {
		binary.LittleEndian.PutUint64(noise[i:], dice.Uint64())
	}
	v.Digest, v.Checksum, v.Size = outcome.Digest(noise[:]), outcome.Checksum(noise[21:]), 1000+uint32(noise[39])
	v.Digest[0] = byte(outcome.BLAKE3)
	return v
}

func (m *mix) settleUnread(site int) {
	h, unneeded, asked := m.hosts[site], false, Ref{}
	m.unread[site] = slices.DeleteFunc(m.unread[site], func(ref Ref) bool {
		if h.DropUnread(ref, m.now) {
			return true
		}
		if asked.Channel != ref.Channel {
			asked, unneeded = ref, h.MayLeaveUnread(ref.Channel, ref.Slot, m.now)
		}
		if !unneeded {
			m.complete(site, ref)
		}
		return !unneeded
	})
}

func (m *mix) report(h *host) {
	h.BeginPost("encoder")
	var pending [config.Epochs][][]Slots
	for i, ch := range m.cluster.Channels {
		owed := &pending[i%config.Epochs]
		if *owed == nil {
			n := ch.SlotAt(m.now.Wall.Add(-4 * TickEvery))
			*owed = slices.Repeat([][]Slots{{{From: n, To: n + 2}}}, len(ch.Tracks))
		}
		h.State(ch, ProgressReport{From: "encoder", Now: m.now.Wall.Sub(ch.Epoch), Pending: *owed}, m.now)
	}
	for _, ch := range m.cluster.Channels {
		h.Reply(ch)
	}
}

// ask has each region ask for leases, and perhaps report its archive, which it does twice a span.
func (m *mix) ask(h *host, channels []*config.Channel, n timeline.Slot, reports bool) {
	if m.paused {
		return
	}
	for i, region := range m.cluster.Regions {
		var body []byte
		for k, ch := range channels {
			topic, turn := wire.Topic{ID: ch.ID(), Fingerprint: h.channels[ch.ID()].Fingerprint}, n+int64(k+i)
			body = wire.Append(body, topic, &wire.Question{Boot: 1, Asked: m.now.Mono, Next: n, Lease: true})
			if below := (n - 2) / 5 * 5; reports && (turn%5 == 0 || turn%5 == 2) {
				body = wire.Append(body, topic, &wire.Archived{
					Bookmark: outcome.Bookmark{Below: below}, Archive: uint64(i + 1), Verified: span.Range(0, below), Terms: m.terms,
				})
			}
		}
		m.check(h.Receive(region.Name, wire.Seal(wire.Header{}, body), m.now))
	}
}

func (m *mix) expectLive() {
	for _, ch := range m.hosts[0].Status(m.now).Channels {
		if ch.Top < ch.Now-1 || ch.LowWatermark < ch.Now-30 {
			m.tb.Fatalf("in slot %d, %s is decided up to %d, and archived up to %d", ch.Now, ch.Name, ch.Top, ch.LowWatermark)
		}
	}
	if counted := m.hosts[0].counters; counted.Gaps > 0 {
		m.tb.Fatalf("%+v", counted)
	}
}
