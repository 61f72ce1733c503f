package transfer

import (
	"testing"
	"time"

	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots/slotstest"
)

func TestRepairsMakeWayWhileLiveSlotsAreBeingDecided(t *testing.T) {
	r, track, _ := newTrack(t)
	s := track.ch.scheduler
	expect := func(when string, want bool) {
		s.TickRepairs()
		if got := s.HasRoom(policy.RepairFetch, r.B); got != want {
			t.Errorf("%s, room for a repair is %t", when, got)
		}
	}
	r.RunTo(first + 1)
	for range policy.RepairsBesideLive {
		expect("with few under way", true)
		s.flows[policy.RepairFetch][r.B.Site].begin(1)
	}
	expect("as a slot ends", false)
	r.Run(300 * time.Millisecond)
	expect("while it is undecided", false)
	r.Decide(first, slotstest.Copy("media", 1), 0b111)
	expect("once it is decided", true)
	r.RunTo(first + 2)
	r.Run(time.Second)
	expect("in the lull after one that stays undecided", true)
	r.B.BacklogTime = time.Second
	expect("from a store with a backlog", false)
}
