package anchor

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// A blackout hides slots, but it is meant for the pictures that came during it, and a new anchor can move some of those across its edge.
// The voters give such segments no anchor. So no site makes them, live or from disk, and their input stays in files:
//
//	came     ... b b b b b | p p p p p p p p p p p p
//	placed   ... b b b b b | b b b p p p p | p p p p p p p
//	anchors  ... first     |     none      | second, with the same offset
//
// See journal/bugs/moved-push-outlasts-a-blackout.md.

const (
	// takesEffectIn is how long after it is proposed an anchor has moved the channel's time. Later pictures come where they are placed.
	takesEffectIn = window
	// leastLead is twice the step in which sites state their delays. A smaller lead cannot be told from none.
	leastLead = leastJump / 4
)

// Leaks returns the segments outside each blackout that get pictures of it, if those of the channel's time [from, to) are moved so much later.
func Leaks(ch *config.Channel, from, to, moved time.Duration) (all span.Set[timeline.Slot]) {
	if moved.Abs()+rounding < frameOf(ch) {
		return nil
	}
	for _, b := range ch.Blackouts {
		first, last := max(from, ch.Segment.Times(b.From)), to
		if b.To != config.Forever {
			last = min(to, ch.Segment.Times(b.To))
		}
		if first < last {
			start, end := ch.Segment.Into(first+moved+rounding), ch.Segment.Into(last+moved-rounding)+1
			all = all.Union(span.Range(ch.SegmentStart(start), ch.Slots(ch.SegmentFrom(end))).Minus(span.Range(b.From, b.To)))
		}
	}
	return all
}

func frameOf(ch *config.Channel) time.Duration {
	rate := ch.FinestGrid().Rate
	return timeline.NewRatio(rate.Den, rate.Num).Times(1)
}

// leaksOfSeries returns those of a time base's first anchor. It moves the pictures that have come so far from where the offset unmoved
// would put them. If the timestamps have only slipped, its first slot also has pictures that the anchor before had placed.
func (v *Voter) leaksOfSeries(i Input, a, before Anchor, first, unmoved timeline.PTS, j Join, s *Scene) span.Set[timeline.Slot] {
	now := v.channelTime(s)
	all := Leaks(s.Channel, Anchor{Offset: unmoved}.Place(first, now), now+takesEffectIn, between(unmoved, a.Offset))
	startsAnew := between(v.decision.Firsts[i], first).Abs() <= window // as after a push so brief that its anchor nearly fits this one
	if slippedAt := before.Place(first, now); j.isStated() && !startsAnew && (slippedAt-j.Free).Abs() <= s.Channel.SegmentDuration()+leastSlip {
		step := between(before.Offset, a.Offset)
		all = all.Union(Leaks(s.Channel, s.Channel.Segment.Times(a.From)-step, slippedAt, step))
	}
	return all
}

// proposeLeavingOut sees to what an input's anchors move long after they were decided, when a blackout's edges may have changed.
// A step forward repeats pictures. And the channel's time does not follow the input that is not active, though that may fill in.
func (v *Voter) proposeLeavingOut(next *Decision, i Input, words sightings, s *Scene) bool {
	if len(s.Channel.Blackouts) == 0 {
		return false
	}
	var leaks span.Set[timeline.Slot]
	now, series := v.channelTime(s), next.series(i, next.lastAnchor(i).Series)
	for n := 1; n < len(series); n++ {
		at, step := s.Channel.Segment.Times(series[n-1].Until), between(series[n-1].Offset, series[n].Offset)
		leaks = leaks.Union(Leaks(s.Channel, at-step, at, step))
	}
	if lead := words.that(Placed).lead(); i != v.active(s) && lead.Abs() > leastLead {
		leaks = leaks.Union(Leaks(s.Channel, now-lead.Abs(), now+2*takesEffectIn, lead))
	}
	return leaks.Overlaps(s.slotAt(now-s.Channel.SegmentDuration()), config.Forever) && next.leaveOut(i, leaks)
}

// leaveOut takes some slots from an input's newest series, and reports whether it had any of them.
func (d *Decision) leaveOut(i Input, slots span.Set[timeline.Slot]) bool {
	var kept []Anchor
	for _, a := range d.Anchors[i] {
		if a.Series != d.lastAnchor(i).Series {
			kept = append(kept, a)
			continue
		}
		for a.From, a.Until = range span.Range(a.From, a.Until).Minus(slots).Ranges() {
			kept = append(kept, a)
		}
	}
	had := !slices.Equal(kept, d.Anchors[i])
	d.Anchors[i] = newest(kept, MaxAnchors)
	return had
}
