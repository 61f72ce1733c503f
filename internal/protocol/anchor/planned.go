package anchor

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// The plan's `offset` is the primary's first anchor, if it puts the feed within max_source_skew of the hosts' clocks. Each of its
// `new_offsets` is a correction that the operator asks for, on the same condition, and so is an edit of `offset`
// before the channel starts. One that does not fit is passed over, and the voters find their own.

// plannedSeries is the series that starts with the plan's offset.
const plannedSeries = 1

// planned returns the plan's offsets that put a timestamp near a host's clock.
func planned(ch *config.Channel, t timeline.PTS, host, maxSkew time.Duration) (anchors []Anchor) {
	if ch.Feed.FindOffset {
		return nil
	}
	for _, offset := range ch.Feed.Offsets {
		a := Anchor{From: offset.From, Offset: offset.Ticks, Series: plannedSeries}
		_, a.Until = ch.Feed.OffsetAt(offset.From)
		isPast := a.Until < ch.Segment.Into(host-maxSkew)
		if !isPast && (a.Place(t, host)-host).Abs() <= maxSkew && len(anchors) < MaxAnchors {
			anchors = append(anchors, a)
		}
	}
	return anchors
}

// plannedAt returns the plan's offset for a slot.
func plannedAt(ch *config.Channel, n timeline.Slot) (offset config.FeedOffset) {
	for _, o := range ch.Feed.Offsets {
		if o.From <= n {
			offset = o
		}
	}
	return offset
}

func (v *Voter) proposePlanned(next *Decision, words sightings, s *Scene) bool {
	if s.Channel.Feed.FindOffset || words[0].Standing != Placed || !v.clock.remembered {
		return false
	}
	if len(next.Anchors[Primary]) == 0 {
		return v.recordPlanned(next, words, s)
	}
	now, last := v.channelTime(s), next.lastAnchor(Primary)
	for _, offset := range s.Channel.Feed.Offsets {
		step := between(last.Offset, offset.Ticks)
		lead := next.Lead + borneOut(v.leads(s), next.Lead) + step
		fits := lead.Abs() <= s.MaxSkew
		reached := now + max(step, 0) // by whichever of the two offsets is ahead
		edited := offset.From == next.Planned.From && offset != next.Planned && s.slotAt(now) < s.Channel.First
		switch {
		case offset.From <= next.Planned.From && !edited:
		case fits && offset.From <= s.slotFrom(reached+notice):
			next.Planned, next.Lead = offset, clamped(lead, s.MaxSkew/2)
			next.addAnchor(Primary, Anchor{From: max(offset.From, s.slotFrom(reached)), Offset: offset.Ticks, Series: last.Series})
			return true
		case offset.From <= s.slotAt(now):
			next.Planned = offset
			return true
		}
	}
	return false
}

// recordPlanned makes a decision of the plan's offsets that enough sites are going by.
func (v *Voter) recordPlanned(next *Decision, words sightings, s *Scene) bool {
	if words[0].Steady < settleAfter || !words.suffice(len(alike(words.that(Placed)))) {
		return false
	}
	for i, a := range v.anchorsOf(Primary, plannedSeries, s) {
		if i == 0 || a.From <= s.slotFrom(v.channelTime(s)+notice) {
			next.Planned = config.FeedOffset{From: a.From, Ticks: a.Offset}
			next.addAnchor(Primary, a)
		}
	}
	next.Lead = clamped(borneOut(v.leads(s), 0), s.MaxSkew/2)
	return true
}
