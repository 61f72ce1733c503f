package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

func TestAReturningSiteFetchesTheNewestSlotsFirstAndFewAtOnce(t *testing.T) {
	r := newTrio(t)
	a, b := r.hosts[0], r.hosts[1]
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	r.hosts = []*host{a}
	r.supply(101, 121, firstFlow/2, a)

	r.hosts, b.stalled = []*host{a, b}, true
	b.mustOpen()
	r.run(startDelay / 2)
	if got := b.fetchedSlots(); !slices.Equal(got, []timeline.Slot{120, 119}) {
		t.Fatalf("it began with %v", got)
	}
	b.stalled = false
	b.finishFetch(b.fetched[0])
	b.finishFetch(b.fetched[1])
	r.run(startDelay * 3 / 4)
	if got := b.fetchedSlots(); !slices.Equal(got[:6], []timeline.Slot{120, 119, 118, 117, 116, 115}) {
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
	r := newTrio(t)
	a, b := r.hosts[0], r.hosts[1]
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	r.hosts = []*host{a}
	r.supply(101, 131, 1, a)

	r.hosts, b.stalled = []*host{a, b}, true
	b.mustOpen()
	r.run(startDelay + time.Second/2)
	old := slices.DeleteFunc(slices.Clone(b.fetched), func(f Fetch) bool { return !f.Background })
	if len(old) > trickle || len(b.fetched)-len(old) < int(r.cluster.Window) {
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

func TestAFlowSettlesAtWhatItsLinkDeliversPromptly(t *testing.T) {
	const size = 1 << 20
	for _, rate := range []int64{40 << 20, 200 << 20} { // bytes a second
		var f fetches
		var began []time.Duration
		from, flow := &peer{}, &f.flows[catchUpLane][0]
		for now := time.Duration(0); now < 20*time.Second; began = began[1:] {
			for ; f.hasRoom(catchUpLane, from); began = append(began, now) {
				flow.begin(size)
			}
			now += time.Second * size / time.Duration(rate)
			flow.end(size, now-began[0])
			if queued := time.Duration(flow.bytes * int64(time.Second) / rate); now > 5*time.Second && (queued < flowTime/4 || queued > 2*flowTime) {
				t.Fatalf("at %d MiB/s, %v of bytes are under way after %v", rate>>20, queued, now)
			}
		}
	}
}

func TestALoneSiteRepeatsItsOldOffersOnlyOnceASecond(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	a, b := r.hosts[0], r.hosts[1]
	r.hosts = []*host{b}
	r.supply(101, 111, 1, b)
	r.hosts, a.stalled = []*host{a, b}, true
	r.run(time.Second)
	r.sent = nil
	r.run(2 * time.Second)
	repeats := 0
	for _, envelope := range r.sent {
		_, items, err := wire.Open(envelope)
		r.check(err)
		for _, item := range items {
			if part, ok := item.Message.(*wire.Part); ok && part.From == 105 {
				repeats++
			}
		}
	}
	if repeats < 1 || repeats > 2 {
		t.Fatalf("in 2 s it spoke of slot 105 %d times", repeats)
	}
}
