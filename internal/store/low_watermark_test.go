package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

func TestAPeersLowWatermarkFreesNothingWithoutTheStoresOwnProof(t *testing.T) {
	r := filled(t, 3)
	a := r.hosts[0]
	a.news().hearFact(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 130, PeriodStart: 100}})
	r.archive("north", 130, 1)
	for range 2 { // the second start reads a checkpoint
		r.run(time.Second)
		a.mustOpen()
	}
	if r.expectCopies(100, filledTo, 3); a.news().LowWatermark.Below != 130 || !a.uses(100/slotsPerFile) {
		t.Fatalf("its floor is %d, and the first file is in use: %v", a.news().LowWatermark.Below, a.uses(100/slotsPerFile))
	}

	r.archive("north", 130, 1)
	r.archive("south", 120, 2)
	r.run(time.Second)
	if a.mustOpen(); a.holds(119) || !a.holds(120) || a.uses(100/slotsPerFile) {
		t.Fatalf("with two archives below 120, it holds 119: %v, and 120: %v", a.holds(119), a.holds(120))
	}
}

func TestAnUndecidedCopyBelowAPeersLowWatermarkStaysUntilItIsArchived(t *testing.T) {
	r, a, _ := afterOnlyASupplied(t, 102, copySize)
	ref := Ref{Channel: r.ch, Track: 0, Slot: 101}
	held, _ := a.Lookup(ref, outcome.Digest{})
	a.news().hearFact(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 102, PeriodStart: 100}})
	r.run(time.Second)
	a.mustOpen()
	if found, _ := a.Lookup(ref, held.Digest); found != held || a.holds(101) || a.DiskStatus().Suspects > 0 {
		t.Fatalf("by its digest it finds %v; without one: %v; %+v", found, a.holds(101), a.DiskStatus())
	}
	r.archive("north", 102, 1)
	a.scrub.SuspectsToTry(1, 1)
	if _, found := a.Lookup(ref, held.Digest); found {
		t.Fatal("it outlasts the proof")
	}
}

func TestCopiesThatNoReportCoversOutlastThoseAroundThem(t *testing.T) {
	r := filled(t, 3)
	a := r.hosts[0]
	r.cluster.Retention = time.Second
	report := func(verified ...timeline.Slot) {
		a.followRetentions()
		for i, region := range r.cluster.Regions {
			m := archivedTo(130, uint64(i+1))
			m.Verified, m.Holds = verified, r.ch.HoldsID()
			a.news().hearArchived(&health.Peer{Place: region.Name}, m)
		}
		for range 2 { // the second start reads a checkpoint
			r.run(time.Second)
			a.mustOpen()
		}
	}
	report(100, 110, 120, 130)
	_, hasRow := a.news().RowFrom(110, 111)
	if a.holds(109) || !a.holds(110) || !a.holds(119) || a.holds(120) || a.uses(125/slotsPerFile) || !hasRow {
		t.Fatalf("it keeps %v, and has the row: %t", a.news().retention.Archives.Kept(), hasRow)
	}
	report(110, 120)
	if a.holds(110) || a.uses(110/slotsPerFile) {
		t.Fatal("the copies outlast their proof")
	}
}

func TestAnEndedChannelKeepsNoCopyPastTheRetention(t *testing.T) {
	r := filled(t, 3)
	r.replan(func(c *config.Cluster) { r.ch.End, c.Retention = filledTo+5, time.Minute })
	r.play(filledTo, r.ch.End)
	for range 2 * time.Minute / wire.ReportEvery {
		r.archive("north", r.ch.End, 1)
		r.run(wire.ReportEvery)
	}
	r.expectCopies(100, r.ch.End, 3)
	r.archive("south", r.ch.End, 2)
	r.run(5 * time.Second)
	r.expectCopies(100, r.ch.End, 0)
	for _, h := range r.hosts {
		h.mustOpen()
		if _, ok := h.news().RowFrom(r.ch.End-1, r.ch.End); !ok || h.uses((filledTo-1)/slotsPerFile) {
			t.Fatalf("%s has the last row: %v", h.name, ok)
		}
	}
	r.run(5 * time.Second)
	r.expectCopies(100, r.ch.End, 0)
}

func TestAFewOutcomesDoNotKeepAWholeLedger(t *testing.T) {
	r := filled(t, 3)
	a := r.hosts[0]
	checkpoint := func() {
		a.commits.CheckpointDue = true
		r.run(100 * time.Millisecond)
	}
	checkpoint()
	full := a.saved.Ledgers[len(a.saved.Ledgers)-1].Number
	r.archive("north", filledTo-2, 1)
	r.archive("south", filledTo-2, 2)
	a.news().raiseLowWatermark(outcome.Bookmark{Below: filledTo - 2, PeriodStart: 100})
	checkpoint()
	if a.mustOpen(); !a.holds(filledTo-2) || slices.ContainsFunc(a.saved.Ledgers, func(l Ledger) bool { return l.Number == full }) {
		t.Fatalf("it holds the last slots: %v, and has %d ledgers", a.holds(filledTo-2), len(a.saved.Ledgers))
	}
}

func TestAStoreThatLostStateKeepsItsMediaUntilItHasRefilled(t *testing.T) {
	for _, how := range []string{"missing", "old"} {
		r := newTrio(t)
		a := r.hosts[0]
		r.run(time.Second)
		old := Saved{Ledgers: slices.Clone(a.saved.Ledgers), Batches: slices.Clone(a.saved.Batches)}
		r.supply(100, 103, copySize, r.hosts...)
		r.run(time.Second)
		if a.saved, a.stalled = old, true; how == "missing" {
			a.saved = Saved{}
		}
		a.mustOpen()
		a.released = nil
		a.SetRoom(Room{Files: map[uint32]int64{1: 1, 2: 1}})
		if r.run(policy.MaxLease + 2*time.Second); len(a.released) == 0 || slices.ContainsFunc(a.released, func(inUse map[uint32]bool) bool { return !inUse[2] }) {
			t.Fatalf("its records are %s, and before it has refilled it keeps the files %v", how, a.released)
		}
		for _, f := range a.fetched[len(a.fetched)-3:] {
			a.finishFetch(f)
		}
		if r.run(2 * time.Second); !a.holds(100) || a.released[len(a.released)-1][2] {
			t.Fatalf("%s: after the refill it keeps the files %v", how, a.released[len(a.released)-1])
		}
	}
}

func TestAStoreThatDiesJustAfterHandingOnIsMadeUpFor(t *testing.T) {
	r := afterOneSlot(t)
	b, c := r.hosts[1], r.hosts[2]
	r.join(r.moveFirstSite(106))
	r.supply(101, 106, copySize, r.hosts[:2]...)
	r.play(106, 108)
	if c.holds(101) {
		t.Fatal("the third site has a copy already")
	}
	r.hosts = r.hosts[1:]
	r.run(policy.PresumedDown + 2*time.Second)
	if r.expectCopies(101, 106, 3); !slices.Equal(b.DiskStatus().Missing, []string{"a"}) {
		t.Fatalf("it misses %v", b.DiskStatus().Missing)
	}
	if r.archive("north", 106, 1); len(b.DiskStatus().Missing) > 0 {
		t.Fatal("it misses a store whose slots are archived")
	}
}

func TestUndecidedCopiesAreMovedToo(t *testing.T) {
	r, a, _ := afterOnlyASupplied(t, 104, copySize)
	a.SetRoom(Room{Spare: -1, Files: map[uint32]int64{2: 100 * copySize}})
	for _, held := range a.ToMove(r.now) {
		a.Moved(held, Location{First: 99, File: 99, Offset: uint32(held.Slot)}, r.now)
	}
	r.run(time.Second)
	a.mustOpen()
	if c, _ := a.Lookup(Ref{Channel: r.ch, Track: 0, Slot: 103}, outcome.Digest{}); c.At.File != 99 || a.uses(2) {
		t.Fatalf("the copy is at %v, and its old file is in use: %v", c.At, a.uses(2))
	}
}

func TestOnlyTheFirstUndecidedSpanMayUseTheLastRoom(t *testing.T) {
	r, a, _ := afterOnlyASupplied(t, 120, copySize)
	for span, want := range map[int64][]timeline.Slot{5: {100, 104}, 1000: {100, a.news().OverdueBelow() - 1}} {
		r.cluster.ArchiveSpan = span
		for n := timeline.Slot(100); n <= 120; n++ {
			if got := a.Closes(Ref{Channel: r.ch, Track: 0, Slot: n}); got != (want[0] <= n && n <= want[1]) {
				t.Errorf("with spans of %d, slot %d may: %v", span, n, got)
			}
		}
	}
}

func TestAStoreAboutToRefuseGivesUpArchivedCopiesOfTheLastWindows(t *testing.T) {
	r := filled(t, 2)
	a := r.hosts[0]
	r.hosts = r.hosts[:2]
	r.archive("north", 148, 1)
	r.archive("south", 146, 2)
	a.press(100)
	a.book.Room.Urgent = true
	if r.run(5 * time.Second); a.holds(147) || !a.holds(148) {
		t.Fatalf("it holds 147: %v, and 148: %v", a.holds(147), a.holds(148))
	}
	r.expectCopies(146, 148, 1)
}

func TestAnEndedChannelsSegmentsStayAtTwoSitesAsEveryStoreIsReplaced(t *testing.T) {
	r := afterOneSlot(t)
	heirs := r.replan(func(c *config.Cluster) {
		r.ch.End = 106
		for site := range c.Sites {
			c.Sites[site].Stores[1].Group = "spare"
		}
	}, "a2", "b2", "c2")
	r.supply(101, 106, copySize, r.hosts[:2]...)
	r.run(10 * time.Second)
	for site, heir := range heirs {
		r.hosts = r.hosts[1:]
		r.replan(func(c *config.Cluster) {
			r.ch.Assigned = c.WithStore(r.ch, config.Assignment{Site: outcome.Site(site), From: r.now.Wall, Store: heir.name})
		})
		r.join(heir)
		r.run(policy.PresumedDown + 5*time.Second)
		r.expectCopies(101, 106, 3)
	}
}

func TestAnEndedChannelsSegmentsComeBackToTwoSitesThatLoseTheirDisks(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(*config.Cluster) { r.ch.End = 106 })
	r.supply(101, 106, copySize, r.hosts...)
	r.run(10 * time.Second)
	r.hosts[0].loseDisk()
	r.hosts[1].loseDisk()
	r.run(time.Minute)
	r.expectCopies(101, 106, 3)
}

func TestNothingIsFreedOnTheReportOfARegionThatHasFallenSilent(t *testing.T) {
	r := filled(t, 3)
	r.replan(func(c *config.Cluster) { c.Retention = r.now.Wall.Sub(r.ch.Start(100)) + 30*time.Second })
	r.archive("north", 110, 1)
	for range 15 {
		r.archive("south", 110, 2)
		r.run(wire.ReportEvery)
	}
	r.expectCopies(101, 110, 3)
	if kept := r.hosts[0].Holdings(r.ch.Name, r.now).Kept; !kept.Has(101) {
		t.Errorf("it says that it keeps only %v", kept)
	}
	r.archive("north", 110, 1)
	r.run(2 * time.Second)
	r.expectCopies(101, 110, 0)
}
