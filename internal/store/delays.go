package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// An init segment does not say how late its encoder presents the media. So where that matters and is not declared, sites
// tell each other, and two that agree outvote what is on air.

// announcedDelays is what the other sites have said of their encoders' parts. It is not kept on disk.
type announcedDelays [outcome.Sites]struct {
	heard   bool
	ticks   int64
	heardAt time.Duration
}

// AnnounceDelay tells the other sites by how many ticks this site's encoder presents a part late.
func (s *Store) AnnounceDelay(ref Ref, ticks int64, now timeline.Instant) {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	for _, p := range t.ch.MembershipAt(t.ch.Slot()).Peers {
		t.ch.Tell(p, &wire.Delay{Track: t.Index, Ticks: ticks})
	}
}

func (ch *channel) hearDelay(p *health.Peer, m *wire.Delay) {
	if t := ch.track(m.Track); t != nil {
		said := &t.inits.delays[p.Site]
		said.heard, said.ticks, said.heardAt = true, m.Ticks, ch.Clock.Now.Mono
	}
}

// rivalDelays returns those that other sites have announced within the live window.
func (t *track) rivalDelays() (delays []int64) {
	for _, said := range t.inits.delays {
		if said.heard && t.ch.Clock.Since(said.heardAt) < time.Duration(t.ch.s.cluster.Window)*t.ch.Segment {
			delays = append(delays, said.ticks)
		}
	}
	return delays
}
