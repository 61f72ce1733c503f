package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
)

func TestTheLowWatermarkLeavesAWindowBelowTheFirstUndecidedSlot(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 140, 1, r.hosts...)
	a, ch := r.hosts[0], r.hosts[0].channels[r.ch.ID()]
	decided := slices.Clone(ch.lead().Ledger())
	ch.lead().Expire(0, 140)
	for _, e := range decided {
		if e.From != 115 { // as after a jump forward and back
			ch.lead().Enter(e.From, e.To, e.Val.Choice, false)
		}
	}
	a.Store.cluster.Retention = 0
	for n := timeline.Slot(101); n <= 115; n++ {
		ch.hearRegion("north", archivedTo(n, 1))
	}
	if ch.moveLowWatermark(); ch.LowWatermark.Below != 115-r.cluster.Window-r.ch.LeadIn() {
		t.Fatalf("the floor is %d", ch.LowWatermark.Below)
	}
}

func TestASiteWhoseClockIsBehindFetchesASlotOnceALaterOneHasMedia(t *testing.T) {
	offer := valueOf("media")
	for later, want := range map[outcome.Value][]timeline.Slot{offer: {119}, {}: nil} {
		r := afterOneSlot(t)
		b := r.hosts[1]
		tr, a := b.channels[r.ch.ID()].tracks[0], b.peers.Named("a")
		tr.hearOutcome(a, &wire.Outcome{From: 120, To: 121, Choice: outcome.Choice{Value: later, Holders: outcome.SiteSet(0).With(0).With(2)}})
		tr.hearPart(a, &wire.Part{From: 119, To: 120, Record: paxos.Record{Offer: outcome.Decree{Value: offer}}})
		r.run(3 * time.Second)
		if got := b.fetchedSlots(); !slices.Equal(got, want) {
			t.Errorf("with %v in slot 120 it fetched %v, want %v", later, got, want)
		}
	}
}

func TestAShortUploadAheadOfItsTimeLeavesNoMarkThoughALaterSlotHasMedia(t *testing.T) {
	r := afterOneSlot(t)
	for _, h := range r.hosts {
		h.channels[r.ch.ID()].tracks[0].learn(140, 141, outcome.Choice{Value: valueOf("media"), Holders: outcome.SiteSet(0).With(0).With(1)})
	}
	r.supply(101, 104, 1, r.hosts...)
	for _, h := range r.hosts {
		h.Short(Ref{Channel: r.ch, Track: 0, Slot: 110}, r.now)
	}
	r.supply(104, 112, 1, r.hosts...)
	r.run(time.Second)
	r.hosts[0].expectMedia(101, 112)
}
