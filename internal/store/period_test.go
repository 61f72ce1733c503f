package store

import (
	"testing"
	"time"
)

// Slot 101 is short at a and b, and c is down. They pause for a window, with 102 decided and not marked.
func TestASlotThatTheFirstPeriodAfterAPauseNeedsDoesNotWaitForTheThirdSite(t *testing.T) {
	r := afterOneSlot(t)
	a, b := r.hosts[0], r.hosts[1]
	r.hosts = r.hosts[:2]
	r.deliver(101, "", "")
	r.deliver(102, "x", "x")
	r.run(100 * time.Millisecond)
	if got := a.Slots(r.ch, 101, 103); got[0].Tracks[0].State != "open" || got[1].Tracks[0].State != "media" {
		t.Fatalf("before the pause: %+v", got)
	}
	r.hosts = nil
	r.deliver(107)
	r.hosts = []*host{a, b}
	r.run(4 * time.Second)
	if got := a.Slots(r.ch, 101, 102)[0].Tracks[0]; got.State != "gap" {
		t.Errorf("4 s after the pause it is %+v", got)
	}
}
