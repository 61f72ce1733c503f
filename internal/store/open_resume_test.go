package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/test/openbug"
)

// The feed jumped during the pause, so encoders must make its slots anew. They deliver the newest three and those that follow.
func TestAShortWindowStartsBeforeEncodersHaveMadeTheSlotsThatItSkips(t *testing.T) {
	marked := openbug.Expect(t, "short-window-waits-for-unmade-slots", "no short window")
	resumesWithin5s := func(madeSegments timeline.Slot) bool {
		r, _ := afterAnOutage(t, "new")
		from := r.ch.SlotAt(r.now.Wall) - madeSegments
		for next, end := from, r.now.Mono+5*time.Second; r.now.Mono < end; {
			live := r.ch.SlotAt(r.now.Wall)
			r.post(StateEvery, map[string][]Slots{"new": {{From: 101, To: from}, {From: next, To: live + 1}}})
			for ; next < live; next++ {
				for _, h := range r.hosts {
					h.upload(next, h.name)
				}
			}
		}
		for _, e := range r.hosts[0].news().tracks[0].Ledger() {
			if e.Val.Marks.Has(outcome.Resumes) {
				return true
			}
		}
		return false
	}
	if !resumesWithin5s(12) {
		t.Fatal("live does not resume even when the whole window has been made")
	}
	if !resumesWithin5s(3) {
		marked.Error("no short window has begun after 5 s")
	}
}
