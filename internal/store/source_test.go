package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

func TestAJumpBackIsFollowedThoughItRepeatsSlotsThatWereJustResent(t *testing.T) {
	r := newTrio(t)
	r.deliver(119)
	a, ch := r.hosts[0], r.hosts[0].channels[r.ch.ID()]
	show := func(n timeline.Slot) {
		a.Progress(Ref{r.ch, 0, n}, r.ch.Segment.Times(n+1), r.now)
		r.run(TickEvery)
	}
	for n := timeline.Slot(114); n > 111; n-- {
		show(n)
	}
	for n := timeline.Slot(112); n < 114; n++ {
		r.run(r.ch.Duration())
		show(n)
	}
	if ch.slot() != 114 {
		t.Fatalf("the store is at slot %d", ch.slot())
	}
}

func TestRetriesOfOneSlotDoNotTurnTheClockBack(t *testing.T) {
	r := newTrio(t)
	r.deliver(119)
	a, ch := r.hosts[0], r.hosts[0].channels[r.ch.ID()]
	for range 4 {
		for _, at := range []time.Duration{r.ch.Segment.Times(112), r.ch.Segment.Times(113) - TickEvery} {
			a.Progress(Ref{r.ch, 0, 112}, at, r.now)
			r.run(TickEvery)
		}
		r.run(r.ch.Duration() / 2)
		r.run(r.ch.Duration() / 4)
	}
	if want := r.ch.SlotAt(r.now.Wall); ch.slot() != want {
		t.Fatalf("the store is at slot %d, and the source at %d", ch.slot(), want)
	}
}

func TestRetriesOfRefusedSlotsDoNotTurnTheClockBack(t *testing.T) {
	r := newTrio(t)
	r.deliver(119)
	a, ch := r.hosts[0], r.hosts[0].channels[r.ch.ID()]
	for n := timeline.Slot(117); n < 120; n++ {
		a.Refused(Ref{r.ch, 0, n}, r.now)
	}
	for n := timeline.Slot(117); n < 120; n++ {
		a.Progress(Ref{r.ch, 0, n}, r.ch.Segment.Times(n+1), r.now)
		a.Refused(Ref{r.ch, 0, n}, r.now)
		r.run(r.ch.Duration())
	}
	if want := r.ch.SlotAt(r.now.Wall); ch.slot() != want {
		t.Fatalf("the store is at slot %d, and the source at %d", ch.slot(), want)
	}
}

func TestTheFloorLeavesAWindowBelowTheFirstUndecidedSlot(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 140, 1, r.hosts...)
	a, ch := r.hosts[0], r.hosts[0].channels[r.ch.ID()]
	ch.tracks[0].ledger.Delete(115, 116) // as after a jump forward and back
	a.SetPressure(true)
	for n := timeline.Slot(101); n <= 115; n++ {
		ch.hearArchived("north", outcome.Mark{Below: n, Run: 100})
	}
	if ch.moveFloor(); ch.floor.Below != 115-r.cluster.Window {
		t.Fatalf("the floor is %d", ch.floor.Below)
	}
}

func TestASiteWhoseClockIsBehindFetchesASlotOnceALaterOneHasMedia(t *testing.T) {
	offer := outcome.Of([]byte("media"))
	for later, want := range map[outcome.Value][]timeline.Slot{offer: {119}, {}: nil} {
		r := afterOneSlot(t)
		b := r.hosts[1]
		tr, a := b.channels[r.ch.ID()].tracks[0], b.peers["a"]
		tr.hearOutcome(a, &wire.Outcome{From: 120, To: 121, Choice: outcome.Choice{Value: later, Holders: outcome.SiteSet(0).With(0).With(2)}})
		tr.hearPart(a, &wire.Part{From: 119, To: 120, Record: agreement.Record{Offer: outcome.Decree{Value: offer}}})
		r.run(3 * time.Second)
		if got := b.fetchedSlots(); !slices.Equal(got, want) {
			t.Errorf("with %v in slot 120 it fetched %v, want %v", later, got, want)
		}
	}
}

func TestAShortUploadAheadOfItsTimeLeavesNoMarkThoughALaterSlotHasMedia(t *testing.T) {
	r := afterOneSlot(t)
	for _, h := range r.hosts {
		h.channels[r.ch.ID()].tracks[0].learn(140, 141, outcome.Choice{Value: outcome.Of([]byte("media")), Holders: outcome.SiteSet(0).With(0).With(1)})
	}
	r.supply(101, 104, 1, r.hosts...)
	for _, h := range r.hosts {
		h.Short(Ref{r.ch, 0, 110}, r.now)
	}
	r.supply(104, 112, 1, r.hosts...)
	r.run(time.Second)
	r.hosts[0].expectMedia(101, 112)
}
