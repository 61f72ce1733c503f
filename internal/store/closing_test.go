package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func TestAfterRefusingOverdueSlotsWaitBehindTheFirstUndecidedSpan(t *testing.T) {
	r, a, b := afterOnlyASupplied(t, 120, copySize)
	r.cluster.ArchiveSpan = 5
	expect := func(when string, from, to timeline.Slot) {
		t.Helper()
		for n := timeline.Slot(100); n <= a.news().Slot(); n++ {
			if got := a.CanWait(Ref{Channel: r.ch, Track: 0, Slot: n}); got != (from <= n && n < to) {
				t.Errorf("%s, slot %d can wait: %v", when, n, got)
			}
		}
	}
	expect("before any refusal", 0, 0)
	a.SetRoom(Room{Refusing: true})
	a.SetRoom(Room{})
	expect("after one", 105, a.news().OverdueBelow())

	r.hosts = append(r.hosts, b)
	r.supply(120, 130, copySize, a, b)
	r.run(2 * time.Second)
	r.hosts = r.hosts[:1]
	r.supply(131, 145, copySize, a)
	expect("in a later pause", 0, 0)
}

func TestOnlyFetchesForTheFirstUndecidedSpanMayUseTheLastRoom(t *testing.T) {
	r, _, b := afterOnlyASupplied(t, 120, copySize)
	r.cluster.ArchiveSpan, b.stalled, b.fetched = 5, true, nil
	b.SetRoom(Room{Urgent: true})
	r.hosts = append(r.hosts, b)
	r.run(time.Second)
	seen := map[bool]bool{}
	for _, f := range b.fetched {
		if seen[f.Closes] = true; f.Closes != (f.Slot < 105) {
			t.Errorf("the fetch of slot %d may: %v", f.Slot, f.Closes)
		}
	}
	if len(seen) != 2 {
		t.Errorf("it fetched %v", b.fetched)
	}
}

func TestTheVotesLogDoesNotGrowIntoTheLastRoom(t *testing.T) {
	const fileSize = 1 << 20
	r := afterOneSlot(t)
	a := r.hosts[0]
	a.SetRoom(Room{Urgent: true, FileSize: fileSize})
	for n := timeline.Slot(101); n < 201; n++ {
		if r.supply(n, n+1, copySize, r.hosts...); a.commits.Logged > fileSize*3/4 {
			t.Fatalf("at slot %d the log has %d bytes", n, a.commits.Logged)
		}
	}
}
