package store

import (
	"testing"
	"time"

	"lockstep/internal/cluster/outcome"
)

func TestTheOnlyCopyIsWaitedForWhileItCannotBeReadAmongSlotsThatAreLost(t *testing.T) {
	r := afterOneSlot(t)
	all, a, ref := r.hosts, r.hosts[0], Ref{r.ch, 0, 104}
	r.hosts = all[:1]
	a.mustOpen() // with no peer, it may not offer the copy
	r.run(6 * time.Second)
	r.supply(ref.Slot, ref.Slot+1, 1, a)
	c, _ := a.Lookup(ref, outcome.Digest{})
	a.Corrupt(ref, c, r.now)
	r.run(time.Minute)

	r.hosts = all
	r.run(30 * time.Second)
	if state := a.Slots(r.ch, ref.Slot-1, ref.Slot)[0].Tracks[0].State; state != "gap" {
		t.Errorf("the slot before it is %s", state)
	}
	for _, held := range a.ToScrub(r.now) {
		a.Intact(held, r.now)
	}
	r.run(5 * time.Second)
	if state := a.Slots(r.ch, ref.Slot, ref.Slot+1)[0].Tracks[0].State; state != "media" {
		t.Errorf("once it can be read, its slot is %s", state)
	}
}
