package origin

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// clockSkew is by how much packagers' clocks may differ, if no viewer of a delayed output is to go backwards after a channel's end.
const clockSkew = 250 * time.Millisecond

// delayed returns the state as an output with a delay sees it. Its edge is so many whole segments behind the agreed one, and so
// as fresh as that. Its rows are still the live window's, and are of use only where they reach.
//
// Once the channel has ended, the agreed edge stands still, and the channel's own time lets out the remaining segments. The state then stops being fresh
// clockSkew before the next is due, since another region may list it from that moment.
func (s *state) delayed(out *output) *state {
	ch, d := s.Channel, *s
	behind := out.DelayIn(ch)
	d.delay = ch.Segment.Times(ch.Slots(behind))
	if !s.listed() {
		return &d
	}
	segments := ch.SegmentOf(s.Edge+1) - behind // it lists those below
	if s.ended() {
		now := out.now()
		now.Wall = s.timeAt(now.Wall)
		segments = max(segments, ch.SegmentOf(ch.SlotAt(now.Wall))-behind)
		if ch.Slots(segments) < ch.End {
			d.nextDue = now.Mono + ch.Start(ch.Slots(segments+1+behind)).Sub(now.Wall)
			d.FreshUntil = min(s.FreshUntil, d.nextDue-clockSkew)
		}
	}
	d.Edge = min(ch.Slots(segments), ch.End) - 1
	if d.Edge < ch.First {
		d.Rows, d.documents = nil, new(documents)
	}
	return &d
}

// clock returns the time that the state's viewers have reached.
func (s *state) clock(now func() timeline.Instant) time.Time {
	return s.timeAt(now().Wall).Add(-s.delay)
}

// timeAt returns the channel's own time when the hosts' clocks say now.
func (s *state) timeAt(now time.Time) time.Time {
	ch := s.withSourceTime(*s.Channel)
	return ch.TimeAt(now)
}

// withSourceTime replaces the plan's figure for the source, which stands still without a control quorum, by the one that
// was decided with the newest slot.
func (s *state) withSourceTime(ch config.Channel) config.Channel {
	if s.newest != nil && s.newest.Corrected() {
		ch.Ahead = s.newest.Ahead()
	}
	return ch
}
