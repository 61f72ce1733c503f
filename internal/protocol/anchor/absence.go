package anchor

import (
	"slices"
	"time"
)

// A push that is moved to clear the one before puts the channel ahead of the hosts' clocks, and a correction of that skips pictures.
// So a feed that conceals wins the time back where it has none: the channel's time stands still while nobody sends, and a copied
// push takes the segment on the side of the clocks. See journal/joining-time-bases.md.

// absence is how a voter's time has stood still since each input was last placed at its site.
type absence struct {
	stood   [Inputs]time.Duration
	isStill bool
	notedAt time.Duration
}

// mostAhead returns how far the channel may be ahead of the clocks before that is corrected. Copied pictures move by a whole segment, so
// they have one more once their sender has reconnected.
func (d *Decision) mostAhead(i Input, s *Scene) time.Duration {
	limit := max(maxDrift, s.coarseness())
	if s.Channel.Feed.Conceal && len(d.series(i, d.lastAnchor(i).Series)) < len(d.Anchors[i]) {
		limit += s.coarseness()
	}
	return limit
}

// aheadAt returns how far ahead of the clocks the channel would be, if its time were another.
func (v *Voter) aheadAt(now time.Duration, s *Scene) time.Duration {
	return borneOut(v.leads(s), v.decision.Lead) + now - v.channelTime(s)
}

// standStill holds the time back while no site has any input, once the segment of the last picture is over.
// It wins no more than joins can have taken, since the clocks may be wrong.
func (v *Voter) standStill(s *Scene) {
	a, active := &v.absence, v.active(s)
	elapsed := min(s.Now-a.notedAt, repeatEvery) // a store that was paused has not heard whether anybody sent
	if a.isStill, a.notedAt = false, s.Now; !s.Channel.Feed.Conceal || !s.Upgraded || !v.clock.remembered {
		return
	}
	words := slices.Concat(v.sightings(Primary, s), v.sightings(Backup, s))
	now := v.dueTime(active, s) + v.delays[active]
	if len(words.that(Unfed)) < len(words) || now < words.reached()+s.Channel.SegmentDuration() {
		return
	}
	if step := min(elapsed, v.aheadAt(now, s), v.decision.mostAhead(active, s)-a.stood[active]); step > 0 {
		a.isStill, v.clock.shift = true, v.clock.shift-step
		for i := range a.stood {
			a.stood[i] += step
		}
	}
}
