package archive

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
)

func TestChannelsOfOverloadedStoresAreRecordedOneAtATimeAndThenMoreAndMore(t *testing.T) {
	channels, turns := make([]yielding, 1000), new(atomic.Int32)
	for i := range channels {
		channels[i].turns = turns
	}
	for step, want := range []int{1, 1, 2, 4, 8, 16, 32, 64, 128, len(channels)} {
		now := time.Duration(step) * doublesEvery
		var releases []func()
		for i := range channels {
			release, ok := channels[i].try(step < 2, now)
			if ok {
				releases = append(releases, release)
			}
		}
		_, other := (&yielding{turns: turns}).try(false, now)
		if len(releases) != want || !other {
			t.Errorf("after %v, %d may go and not %d; one of other stores may: %t", now, len(releases), want, other)
		}
		for _, release := range releases {
			release()
		}
	}
}

func TestASpanIsPutOffOnceWhileItsHoldersAreBehind(t *testing.T) {
	t.Parallel()
	const spans = 6
	// waits returns how long after its end each span is first read.
	waits := func(behind bool) map[timeline.Slot]time.Duration {
		waited := map[timeline.Slot]time.Duration{}
		inWorld(t, func(w *world) {
			w.endAfter(spans)
			w.storesBehind.Store(behind)
			w.inject(func(_, op, slot string) error {
				if n, err := strconv.ParseInt(slot, 10, 64); op == "find" && err == nil {
					end := object.SpanEnd(w.ch, testSpan, n, 1)
					w.locked(func() { waited[end] = cmp.Or(waited[end], time.Since(w.ch.Start(end))) })
				}
				return nil
			})
			w.start(w.owner("a"))
			w.run((spans + 4) * spanTime)
			w.inject(nil)
			w.expectWhole("a")
		})
		return waited
	}
	usual, putOff := waits(false), waits(true)
	if len(usual) < spans {
		t.Fatalf("%d spans were read", len(usual))
	}
	longest, later := slices.Max(slices.Collect(maps.Values(usual))), 0
	for end, wait := range usual {
		if putOff[end] > longest+spanTime*3/4 {
			t.Errorf("the span up to slot %d waited %v, where none usually waits over %v", end, putOff[end], longest)
		} else if putOff[end] > wait+spanTime/3 {
			later++
		}
	}
	if later < spans/2 { // one that is ready by then follows the one before it
		t.Errorf("%d spans were put off", later)
	}
}
