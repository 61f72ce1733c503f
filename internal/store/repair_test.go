package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/policy"
)

// unevenTrio has slots 100 and 101 at sites a and b alone, and 102 to 119 everywhere. Site c's
// copies come after the decision, so no outcome names it as a holder.
func unevenTrio(t *testing.T, size uint32) *trio {
	r := newTrio(t)
	for n := timeline.Slot(100); n < 120; n++ {
		r.supply(n, n+1, size, r.hosts[:2]...)
		if r.run(5 * TickEvery); n >= 102 {
			r.hosts[2].complete(r.ch, n, size)
		}
	}
	r.run(5 * TickEvery)
	return r
}

func TestARefillStartsWithTheSegmentsAtOneSite(t *testing.T) {
	r := unevenTrio(t, policy.HushFlow)
	a := r.hosts[0]
	a.saved, a.stalled = Saved{}, true
	a.mustOpen()
	r.run(policy.MaxLease)
	if got := a.fetchedSlots(); len(got) != 1 || a.fetched[0].From != "b" {
		t.Fatalf("it began with %v", got)
	}
	a.stalled = false
	a.finishFetch(a.fetched[0])
	r.run(3 * time.Second)
	if got := a.fetchedSlots(); !slices.Equal(slices.Sorted(slices.Values(got[:2])), []timeline.Slot{100, 101}) || len(got) != 20 || a.Status(r.now).Channels[0].Unrepaired != 0 {
		t.Fatalf("it fetched %v", a.fetchedSlots())
	}
}

func TestARefillUsesBothLinksAtOnce(t *testing.T) {
	r := newTrio(t)
	a := r.hosts[0]
	r.hosts[1].stalled, r.hosts[2].stalled = true, true // so that neither gets what the other has
	for n := timeline.Slot(100); n < 120; n++ {
		r.supply(n, n+1, policy.HushFlow, a, r.hosts[1+n/110])
		r.run(5 * TickEvery)
	}
	a.saved, a.stalled = Saved{}, true
	a.mustOpen()
	r.run(policy.MaxLease)
	if len(a.fetched) != 2 || a.fetched[0].From == a.fetched[1].From {
		t.Fatalf("with half of its segments at each peer, it began with %v", a.fetchedSlots())
	}
}

func TestTheScrubStartsWithTheCopiesAtTwoSitesAndKeepsToItsRate(t *testing.T) {
	const size = 2 * policy.ScrubBytes
	r := unevenTrio(t, size)
	a := r.hosts[0]
	ch := a.channels[r.ch.ID()]
	ch.hearRegion("north", archivedTo(101, 1))

	var slots []timeline.Slot
	const calls = 16
	for range calls {
		for _, held := range a.ToScrub(r.now) {
			slots = append(slots, held.Slot)
		}
		r.run(policy.ScrubEvery)
	}
	if want := []timeline.Slot{101, 102, 103, 104, 105, 106, 107, 108}; !slices.Equal(slots, want) {
		t.Fatalf("%d calls scrubbed %v, want %v", calls, slots, want)
	}
	r.run(policy.ScarcePassEvery)
	if batch := a.ToScrub(r.now); len(batch) != 1 || batch[0].Slot != 101 {
		t.Fatalf("the next pass began with %+v", batch)
	}
}

func TestOneBadCopyHurriesTheScrubForAWhile(t *testing.T) {
	r := unevenTrio(t, policy.ScrubBytes)
	a := r.hosts[0]
	found := a.ToScrub(r.now)
	if len(found) != 1 {
		t.Fatalf("at first it scrubbed %d copies in a call", len(found))
	}
	a.stalled = true
	a.Corrupt(found[0].Ref, found[0].Copy, r.now)
	if got := len(a.ToScrub(r.now)); got != 20 {
		t.Fatalf("after damage it scrubbed %d of the suspect and the other 19", got)
	}
	if r.run(policy.HurryFor); len(a.ToScrub(r.now)) != 1 {
		t.Fatal("it is still in a hurry")
	}
}

func TestAStoreThatItsPeersCannotDoWithoutAsksForRecovery(t *testing.T) {
	r := newTrio(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	c.stalled = true // so it cannot join b's vote for b's copy
	r.hosts = []*host{b, c}
	r.supply(101, 102, 1, b)
	c.complete(r.ch, 101, 2)
	r.run(time.Second)

	r.hosts, a.saved = []*host{a, b, c}, Saved{}
	a.mustOpen()
	if r.run(policy.StuckFor / 2); a.Status(r.now).LostState {
		t.Fatal("it was not admitted")
	}
	if r.run(policy.StuckFor); !a.Status(r.now).LostState {
		t.Fatalf("it does not ask, though the slot is %+v", b.Slots(r.ch, 101, 102))
	}
	a.Recover(r.now)
	if r.run(policy.StuckFor); a.Status(r.now).LostState || b.Slots(r.ch, 101, 102)[0].Tracks[0].State != "media" {
		t.Fatalf("after the recovery the slot is %+v", b.Slots(r.ch, 101, 102))
	}
}

// If the store were then recovered and offered other bytes, ballot 0 would have two values.
func TestAnOfferThatItsSiteLostStateOpensNoBallot(t *testing.T) {
	r := newTrio(t)
	a, c := r.hosts[0], r.hosts[2]
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	r.hosts, c.stalled = []*host{a, c}, true
	r.supply(101, 102, 1, a)
	r.run(time.Second)
	records := func() [3]paxos.Record { return c.channels[r.ch.ID()].tracks[0].Open().At(101).Val.Records }
	if !records()[0].Offered() {
		t.Fatal("the offer was not heard")
	}
	a.saved = Saved{}
	a.mustOpen()
	r.run(time.Second)
	if c.complete(r.ch, 101, 1); records()[2].Voted {
		t.Fatalf("the records are %+v", records())
	}
}

func TestAStoreDoesNotAskForRecoveryWhileItsPeersWorkThroughABacklog(t *testing.T) {
	r := newTrio(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	r.hosts = []*host{c}
	r.supply(101, 1001, 1, c)
	r.hosts, a.saved = []*host{a, b, c}, Saved{}
	a.mustOpen()
	b.mustOpen()
	b.stalled, b.fetched = true, nil
	done := 0
	for n := timeline.Slot(1001); n < 1031; n++ {
		for range 10 {
			r.run(200*time.Millisecond - TickEvery)
			for end := min(done+2, len(b.fetched)); done < end; done++ {
				b.finishFetch(b.fetched[done])
			}
		}
		if r.supply(n, n+1, 1, r.hosts...); n > 1005 && a.Status(r.now).LostState {
			t.Fatalf("it asks at slot %d, with %d fetched", n, done)
		}
	}
	if a.Status(r.now).Channels[0].Open == 0 {
		t.Fatal("the backlog ended too soon to show anything")
	}
}
