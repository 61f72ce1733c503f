package transcoder

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
)

// An encoder that starts while its store is away keeps both inputs, and learns only afterwards where the active one was broken.
// No fill was open then, and no switch reaches back so far. So the other input makes those slots from what it has kept.

// planBackfill has the active feed catch up, and gives the other the slots of the wait of which no run will make a track.
func (t *Transcoder) planBackfill() {
	active := t.feeds[t.Active()]
	if !t.cfg.Feed.HasBackup() || t.cfg.Feed.Use != "" || active.madeTo > 0 {
		return
	}
	other := t.feeds[active.which.Other()]
	if !other.kept.waits || other.madeTo > 0 || active.mayYetBePlaced() {
		return
	}
	if key := slices.IndexFunc(other.kept.events, other.isKeyframe); key >= 0 {
		active.backedFrom = other.kept.events[key].at
	}
	active.catchUp()
	active.backedFrom = 0
	until := active.current()
	if !active.clock.timed {
		if !other.clock.timed {
			return
		}
		until = other.slotAgo(active.kept.age(t.now.Mono))
	} else if !active.heard(active.video) {
		active.cutRuns()
	}
	lacked := span.Range(max(min(other.slotAgo(other.kept.age(t.now.Mono)), until), 0), until)
	other.backfill = other.backfill.Union(lacked.Minus(active.slotsOfRuns(until)))
}

// isBacked reports whether the other input has kept enough to make the slot after the event that is being handled.
func (f *feed) isBacked() bool { return f.backedFrom != 0 && f.eventAt-f.backedFrom > silence }

// mayYetBePlaced reports whether the feed has frames that wait for an anchor.
func (f *feed) mayYetBePlaced() bool {
	return f.clock.begun && !f.clock.timed && f.follower.Waits(f.which, f.now.Mono)
}

// slotsOfRuns returns the slots before a limit of which the feed's runs are to make any track.
func (f *feed) slotsOfRuns(limit timeline.Slot) (slots span.Set[timeline.Slot]) {
	for _, r := range f.runs {
		for _, c := range r.cutters {
			for n := r.firstUnmade(); n < min(r.until, limit) && !r.over; n++ {
				if c.whole(n) {
					slots = slots.Union(span.Range(n, n+1))
				}
			}
		}
	}
	return slots
}

// backfilledTo returns one past the last slot of the feed's backfill, or 0.
func (f *feed) backfilledTo() (end timeline.Slot) {
	for _, to := range f.backfill.Ranges() {
		end = to
	}
	return end
}
