package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// loseFirstDisk gives a late copy a moment to spread with no archive in reach, takes a's disk, and restarts the rest.
func (r *trio) loseFirstDisk() {
	r.feed(200 * time.Millisecond)
	r.hosts[0].loseDisk()
	r.feed(time.Second)
	r.restartAllAfter(time.Second)
	r.feed(time.Minute)
}

// holderOfLate returns the store that has a late copy.
func (r *trio) holderOfLate(content string) *host {
	r.tb.Helper()
	for _, h := range r.hosts {
		if _, has := h.LateMedia(r.ch.Name, 0, 105, lateValue(content).Digest); has {
			return h
		}
	}
	r.tb.Fatalf("no store has %q", content)
	return nil
}

func TestALateCopyOutlastsItsStoresDiskWithNoArchiveInReach(t *testing.T) {
	r := withGaps(t)
	r.hosts[0].sendLate(105, "late")
	r.loseFirstDisk()
	second := r.holderOfLate("late")
	if offer := second.expectLate(105, "late"); offer.Maker != 1 || offer.Unsure {
		t.Errorf("the second site offers %+v", offer)
	}
	second.archiveLate(105, "late")
}

func TestAnArchivedChannelsLateCopyOutlastsItsStoresDisk(t *testing.T) {
	r := withGaps(t)
	archived := r.archiveChannel()
	for _, h := range r.hosts {
		h.loseDisk() // so that none has heard of the channel
	}
	r.feed(24 * time.Second)
	late := Copy{Value: lateValue("late"), At: Location{First: 9, File: 9}}
	r.hosts[0].check(r.hosts[0].CompleteArchived(Ref{Channel: archived, Slot: 105}, late, initSegment, 0, r.now))
	r.loseFirstDisk()
	second := r.holderOfLate("late")
	if due := second.LateChannels("north", 1); len(due) != 1 || due[0].Name != r.ch.Name {
		t.Errorf("the second site names %+v", due)
	}
	second.archiveLate(105, "late")
}

func TestALateCopyReachesASecondSiteDuringAnUpgrade(t *testing.T) {
	r := newTrio(t)
	r.outdate()
	r.hosts[0].outdated, r.hosts[1].outdated = false, false
	r.supply(100, 101, 1, r.hosts...)
	r.feed(30 * time.Second)
	r.hosts[0].sendLate(105, "late")
	r.loseFirstDisk()
	r.holderOfLate("late")
}

func TestALateCopyReachesASecondSiteOnceOneIsBackWithRoom(t *testing.T) {
	r := withGaps(t)
	all := r.hosts
	all[1].SetRoom(Room{Spare: -1, Urgent: true})
	r.cutLinks([2]string{"a", "b"}, [2]string{"a", "c"})
	all[0].sendLate(105, "late")
	r.feed(time.Minute)
	r.cut, r.hosts = nil, all
	r.feed(time.Minute)
	if all[1].holdsLate(105, "late") || !all[2].holdsLate(105, "late") {
		t.Error("it should be at c, and not on b's full disk")
	}
}

func TestASecondCopyGivesWayToASitesOwnButNotToAWorseOne(t *testing.T) {
	r := withGaps(t)
	a, b := r.hosts[0], r.hosts[1]
	a.sendLate(105, "from a")
	r.feed(time.Second)
	b.NoteFlaws(Ref{Channel: r.ch, Slot: 105}, outcome.UnprovenJoin)
	b.sendLate(105, "flawed")
	b.expectLate(105, "from a")
	b.sendLate(105, "from b")
	r.feed(10 * time.Second)
	a.expectLate(105, "from a")
	b.expectLate(105, "from b")
	if r.hosts[2].uses(3) {
		t.Error("the third site holds a copy too")
	}
}

func TestASecondCopyHasTheVerdictOfItsFirst(t *testing.T) {
	for _, slow := range []bool{false, true} {
		r := withGaps(t)
		a, b, lag := r.hosts[0], r.hosts[1], r.cluster.MaxSourceSkew+time.Minute
		r.feed(lag)
		n := timeline.Slot(105)
		if slow {
			n = a.sendBehind(lag, "late")
		} else {
			a.sendLate(n, "late")
		}
		r.feed(time.Second)
		if !b.holdsLate(n, "late") || b.offerOf(n).Slot != 0 {
			t.Fatalf("before the verdict, b should hold it and not offer it: %+v", b.offerOf(n))
		}
		r.feed(20 * time.Second)
		if offer := b.offerOf(n); offer.Slot != n || offer.Doubted != slow {
			t.Errorf("with a slow clock (%t), b offers %+v", slow, offer)
		}
	}
}

func TestTheVerdictReachesASecondCopyThoughAnotherStoreIsAskedByThen(t *testing.T) {
	r, _ := withOldGaps(t)
	all := r.hosts
	r.cutLinks([2]string{"a", "b"})
	r.feed(3 * time.Second)
	all[0].sendLate(105, "late")
	r.cut, r.hosts = nil, all
	r.feed(20 * time.Second)
	all[2].expectLate(105, "late")
}

func TestASecondCopyThatHasMissedItsVerdictAsksForIt(t *testing.T) {
	r, _ := withOldGaps(t)
	all := r.hosts
	all[0].sendLate(105, "late")
	r.feed(time.Second)
	r.cutLinks([2]string{"a", "b"}, [2]string{"b", "c"})
	r.feed(20 * time.Second)
	r.cut, r.hosts = nil, all
	r.feed(10 * time.Second)
	all[1].expectLate(105, "late")
}

// holdersOfLate returns the names of the running stores that have slot 105's late copy.
func (r *trio) holdersOfLate(content string) (names string) {
	for _, h := range r.hosts {
		if h.holdsLate(105, content) {
			names += h.name
		}
	}
	return names
}

func TestALateCopyIsCopiedAgainWhenOneOfItsTwoIsLost(t *testing.T) {
	for name, lose := range map[string]func(r *trio, h *host){
		"disk": func(_ *trio, h *host) { h.loseDisk() },
		"store": func(r *trio, h *host) {
			r.hosts = slices.DeleteFunc(slices.Clone(r.hosts), func(other *host) bool { return other == h })
		},
		"bytes": func(r *trio, h *host) {
			ref := Ref{Channel: r.ch, Slot: 105}
			c, _ := h.Lookup(ref, lateValue("late").Digest)
			h.Corrupt(ref, c, r.now)
		},
	} {
		for holder := range 2 {
			r := withGaps(t)
			r.hosts[0].sendLate(105, "late")
			if r.feed(20 * time.Second); r.holdersOfLate("late") != "ab" {
				t.Fatalf("it is at %q", r.holdersOfLate("late"))
			}
			lose(r, r.hosts[holder])
			if r.feed(30 * time.Second); len(r.holdersOfLate("late")) < 2 {
				t.Errorf("after the loss of holder %d's %s, it is at %q", holder, name, r.holdersOfLate("late"))
			}
		}
	}
}

func TestASecondSiteJudgesABacklogWhoseStoreIsLostBeforeItsVerdict(t *testing.T) {
	for apart, isBacklog := range map[time.Duration]bool{100 * time.Millisecond: true, 2 * time.Second: false} {
		r, _ := withOldGaps(t)
		a, b := r.hosts[0], r.hosts[1]
		for n := timeline.Slot(105); n < 110; n++ {
			a.sendLate(n, "late")
			r.feed(apart)
		}
		r.hosts = r.hosts[1:]
		b.mustOpen()
		r.feed(r.cluster.WaitForSite + 10*time.Second)
		for n := timeline.Slot(105); n < 110; n++ {
			if offer := b.offerOf(n); offer.Slot != n || offer.Doubted == isBacklog {
				t.Errorf("with uploads %v apart, b offers %+v for slot %d", apart, offer, n)
			}
		}
	}
}

func TestThatVerdictComesAsSoonAsTheFirstStoreIsKnownToBeLost(t *testing.T) {
	r, _ := withOldGaps(t)
	for n := timeline.Slot(105); n < 110; n++ {
		r.hosts[0].sendLate(n, "late")
	}
	r.feed(200 * time.Millisecond)
	r.hosts[0].loseDisk()
	r.feed(10 * time.Second)
	if offer := r.hosts[1].expectLate(105, "late"); offer.Doubted {
		t.Errorf("b offers %+v", offer)
	}
}

func TestASiteThatHasFetchedOneCopyOfABacklogJudgesItByTheOffersOfTheRest(t *testing.T) {
	r, _ := withOldGaps(t)
	a, b := r.hosts[0], r.hosts[1]
	for n := timeline.Slot(105); n < 110; n++ {
		a.sendLate(n, "late")
		r.feed(100 * time.Millisecond)
		b.stalled = true
	}
	a.loseDisk()
	r.feed(10 * time.Second)
	if b.expectLate(105, "late"); b.holdsLate(106, "late") {
		t.Error("b has fetched another copy too")
	}
}
