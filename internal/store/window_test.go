package store

import (
	"testing"
	"time"

	"lockstep/internal/store/policy"
)

// The holder sees the others return, and goes before they can vote. By then one more slot has left the window.
func TestASlotThatLeftTheWindowBeforeItsOnlyHolderWentWaitsForIt(t *testing.T) {
	r := afterOneSlot(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.hosts = []*host{a}
	r.supply(101, 131, 1, a)
	r.run(r.ch.Duration() / 2)
	r.hosts, b.stalled, c.stalled = []*host{a, b, c}, true, true
	b.mustOpen()
	c.mustOpen()
	r.run(policy.MaxLease * 3 / 4)
	first := r.ch.SlotAt(r.now.Wall) - r.cluster.Window
	r.hosts = []*host{b, c}
	r.run(4 * time.Second)
	if got := b.Slots(r.ch, first-1, first+1); got[0].Tracks[0].State != "open" || got[1].Tracks[0].State != "gap" {
		t.Errorf("the slots on either side of the window's start are %+v", got)
	}
}
