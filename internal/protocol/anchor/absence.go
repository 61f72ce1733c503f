package anchor

import (
	"slices"
	"time"
)

// A channel that is ahead of the hosts' clocks (see ahead.go) wins the time back where it has no pictures: its time stands still
// while nobody sends, and a copied push takes the segment on the side of the clocks. See journal/joining-time-bases.md.

// absence is how a voter's time has stood still since each input was last placed at its site.
type absence struct {
	stood   [Inputs]time.Duration
	isStill bool
	notedAt time.Duration
}

// aheadAt returns how far ahead of the clocks the channel would be, if its time were another.
func (v *Voter) aheadAt(now time.Duration, s *Scene) time.Duration {
	return v.lead(s) + now - v.channelTime(s)
}

// standStill holds the time back while no site has any input, once the segment of the last picture is over.
// It wins no more than can have been taken, since the clocks may be wrong.
func (v *Voter) standStill(s *Scene) {
	a, active := &v.absence, v.active(s)
	elapsed := min(s.Now-a.notedAt, repeatEvery) // a store that was paused has not heard whether anybody sent
	mayBeAhead := v.decision.Room > 0 || s.Channel.Feed.Conceal && s.Upgraded
	if a.isStill, a.notedAt = false, s.Now; !mayBeAhead || !v.clock.remembered {
		return
	}
	words := slices.Concat(v.sightings(Primary, s), v.sightings(Backup, s))
	now := v.dueTime(active, s) + v.delays[active]
	if len(words.that(Unfed)) < len(words) || now < words.reached()+s.Channel.SegmentDuration() {
		return
	}
	if step := min(elapsed, v.aheadAt(now, s), v.decision.Room+v.decision.driftLimit(active, s)-a.stood[active]); step > 0 {
		a.isStill, v.clock.shift = true, v.clock.shift-step
		for i := range a.stood {
			a.stood[i] += step
		}
	}
}
