package synthetic_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/protocol/wire"
)

func TestSoundInputIncompletesNothing(t *testing.T) {
	w := newWorld(t, start, nil)
	for w.run(segment); w.now < 12*segment; w.run(w.now + step) {
		if incomplete := w.stated[0].Incomplete; len(incomplete) > 0 {
			t.Fatalf("after %v, %v are spoiled", w.now, incomplete)
		}
	}
}

func TestAPauseOfTheEncoderIncompletesNothing(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(2500 * ms)
	paused := w.encoder
	w.encoder = nil
	w.run(2800 * ms)
	w.encoder = paused
	paused.Tick(w.instant())
	paused.Receive(w.unread, 0, w.instant())
	if w.run(3100 * ms); len(w.stated[0].Incomplete) > 0 {
		t.Fatal(w.stated[0].Incomplete)
	}
}

func TestADropIsToldSoonAfterItBegins(t *testing.T) {
	for name, c := range map[string]struct{ at, lasts time.Duration }{
		"a hole": {2500 * ms, 45 * ms}, "silence": {2500 * ms, time.Second}, "at the slot's end": {3900 * ms, 300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, start, nil)
			w.run(c.at)
			w.inject(source.Fault{Action: source.Drop, For: c.lasts})
			w.run(c.at + delay + 220*ms)
			for track := range w.ch.Tracks {
				want := wire.Incomplete{Track: uint8(track), Slot: w.ch.SlotFrom(start) + 1}
				if got := w.stated[0].Incomplete; !slices.Contains(got, want) {
					t.Fatalf("%v are spoiled, but not %v", got, want)
				}
			}
		})
	}
}
