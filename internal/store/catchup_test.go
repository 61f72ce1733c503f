package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

func TestAReturningSiteFetchesTheNewestSlotsFirstAndFewAtOnce(t *testing.T) {
	r, a, b := afterOnlyASupplied(t, 121, policy.FirstFlow/2)

	r.hosts, b.stalled = []*host{a, b}, true
	b.mustOpen()
	r.run(policy.MaxLease / 2)
	if got := b.fetchedSlots(); !slices.Equal(got, []timeline.Slot{120, 119, 101}) { // the last one trickles
		t.Fatalf("it began with %v", got)
	}
	b.stalled = false
	for _, f := range b.fetched {
		b.finishFetch(f)
	}
	r.run(policy.MaxLease * 3 / 4)
	if got := slices.DeleteFunc(b.fetchedSlots(), func(n timeline.Slot) bool { return n < 112 }); !slices.Equal(got[:6], []timeline.Slot{120, 119, 118, 117, 116, 115}) {
		t.Fatalf("it went on with %v", got)
	}
	r.run(time.Second)
	for _, slot := range b.Slots(r.ch, 101, 121) {
		if !slot.Tracks[0].Held {
			t.Errorf("slot %d is not filled in: %+v", slot.Slot, slot.Tracks[0])
		}
	}
}

func TestTheBacklogTricklesUntilTheWindowHasArrivedAndIsThenAnnounced(t *testing.T) {
	r, a, b := afterOnlyASupplied(t, 131, 1)

	r.hosts, b.stalled = []*host{a, b}, true
	b.mustOpen()
	r.run(policy.MaxLease + time.Second/2)
	old := slices.DeleteFunc(slices.Clone(b.fetched), func(f Fetch) bool { return !f.Background })
	if len(old) > policy.Trickle || len(b.fetched)-len(old) < int(r.cluster.Window) {
		t.Fatalf("with none of the window in hand, it has asked for %v", b.fetchedSlots())
	}
	b.stalled = false
	for _, f := range slices.Backward(b.fetched) {
		b.finishFetch(f)
	}
	r.check(a.Receive("p", wire.Seal(wire.Header{}, nil), r.now))
	r.run(time.Second)
	for n := timeline.Slot(101); n < 131; n++ {
		if !slices.Contains(r.listed, n) {
			t.Fatalf("a packager that did not ask was not told of slot %d: %v", n, r.listed)
		}
	}
}

func TestAReturningSiteFetchesWhileItsOwnNewUploadsQueue(t *testing.T) {
	r, a, b := afterOnlyASupplied(t, 115, 1)

	r.hosts = []*host{a, b}
	b.mustOpen()
	r.feed(policy.MaxLease/2, Slots{From: 114, To: 116})
	if got := b.fetchedSlots(); !slices.Contains(got, 106) || !slices.Contains(got, 112) || slices.Contains(got, 114) {
		t.Fatalf("expected the overdue slots, and not the one that its encoder may have; it fetched %v", got)
	}
}

func TestTheGapsOfAPauseAreDecidedAsRanges(t *testing.T) {
	for name, resume := range map[string]func(*trio){
		"encoders that owe nothing": func(r *trio) { r.feed(policy.MaxLease + 2*StateEvery) },
		"no encoders":               func(r *trio) { r.run(policy.Comeback + time.Second/2) },
	} {
		r := afterOneSlot(t)
		r.cluster.Window = 100
		r.restartAllAfter(3 * time.Minute)
		resume(r)
		for _, slot := range r.hosts[1].Slots(r.ch, 101, 190) {
			if slot.Tracks[0].State != "gap" {
				t.Fatalf("%s: slot %d is %s", name, slot.Slot, slot.Tracks[0].State)
			}
		}
		if parts := r.partsSent(); parts > 30 {
			t.Fatalf("%s: 89 gaps took %d messages from one store to another", name, parts)
		}
	}
}

func TestNoRangeBecomesGapsWhileOneOfItsSlotsIsBeingUploaded(t *testing.T) {
	r := afterOneSlot(t)
	r.restartAllAfter(14 * time.Second)
	a, ref := r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: 103}
	for _, h := range r.hosts[:2] {
		_, err := h.Begin(ref, r.now)
		r.check(err)
	}
	for range 16 {
		r.run(time.Second / 4)
		a.Progress(ref, r.now)
		r.hosts[1].Progress(ref, r.now)
	}
	a.complete(r.ch, 103, 1)
	r.run(time.Second)
	if got := a.Slots(r.ch, 102, 105); got[0].Tracks[0].State != "gap" || got[1].Tracks[0].State != "media" || got[2].Tracks[0].State != "gap" {
		t.Fatalf("slots 102 to 104 are %+v", got)
	}
}

func TestARangeWaitsAsLongForAStartingSiteAsItsOldestSlotWould(t *testing.T) {
	for phase := time.Duration(0); phase < 2*time.Second; phase += time.Second / 2 {
		r := afterOneSlot(t)
		all := r.hosts
		r.hosts = all[2:]
		r.supply(101, 108, 1, all[2])
		r.run(5*TickEvery + phase)
		r.hosts = all[:2]
		r.run(time.Second / 2)
		r.hosts = all
		all[2].mustOpen()
		r.run(6 * time.Second)
		all[0].expectMedia(101, 106)
	}
}
