package archive

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/playback"
	"lockstep/internal/plan/config"
)

func TestAReadIsServedFromElsewhereWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{900 * time.Millisecond, 3 * time.Second, 30 * time.Minute} {
		inWorld(t, func(w *world) {
			w.endAfter(12)
			w.region("b").Packagers = nil
			for i := range 8 {
				name := fmt.Sprint("b", i)
				w.region("b").Packagers = append(w.region("b").Packagers, config.Packager{Name: name, Address: name})
			}
			for _, p := range w.region("b").Packagers {
				w.start(p.Name)
			}
			reader := w.start("c1", "c2", "a1")
			w.run(16 * spanTime)
			for _, p := range w.region("b").Packagers {
				w.packagers[p.Name].silent.Store(true)
			}
			w.inject(func(region, _, _ string) error {
				if region == "a" {
					time.Sleep(delay) // as a hard mount does, whatever the deadline
				}
				return nil
			})
			for n := w.ch.First; n < w.ch.End; n += 3 {
				w.run(time.Duration(n%4) * 3 * time.Second) // so that some reads come after suspicion has worn off
				began := time.Now()
				b, err := reader.Segment(w.t.Context(), w.ch, 0, n)
				if took := time.Since(began); took > 2*time.Second || !w.gap(0, n) && (err != nil || string(b) != string(segmentBytes(0, n))) {
					w.t.Fatalf("with a delay of %s, slot %d took %s: %v", delay, n, took, err)
				}
			}
		})
	}
}

func TestANearbyReadWaitsForNoOtherRegionIfItsOwnLacksTheSlot(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(4)
		reader := w.start("b1", "c1", "c2", "a1")
		w.run(8 * spanTime)
		n := w.firstMedia(0, w.span(1))
		read := func(ctx context.Context) error {
			_, err := reader.Segment(ctx, w.ch, 0, n)
			return err
		}
		w.must(read(playback.Nearby(w.t.Context())))
		for own, want := range map[error]error{blob.ErrNotFound: playback.ErrNotHere, errors.New("out of reach"): nil} {
			w.inject(func(region, _, _ string) error { return map[string]error{"a": own}[region] })
			if err := read(playback.Nearby(w.t.Context())); !errors.Is(err, want) {
				w.t.Errorf("after %q a nearby read gave %v, want %v", own, err, want)
			}
			w.must(read(w.t.Context()))
			w.inject(func(string, string, string) error { return nil })
			w.run(time.Minute) // until suspicion has worn off
		}
	})
}

// Some tracks of the past are only at a store that is down, so asking for them fails slowly. Region b has them all.
func TestANewArchiveCatchesUpThoughAStoreWithSomeOfThePastIsDown(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true
		w.start("b1")
		w.run(20 * spanTime)
		past := w.now()
		w.inject(func(region, op, key string) error {
			if n, err := strconv.ParseInt(key, 10, 64); region == "a" && op == "find" && err == nil && n < past {
				time.Sleep(6 * time.Second)
				return errInjected
			}
			return nil
		})
		w.start("a1")
		if w.run(4 * spanTime); w.below("a") < past {
			w.t.Errorf("it is behind by %d slots", past-w.below("a"))
		}
		w.inject(nil)
		if w.run(10 * spanTime); w.below("a") < past {
			w.t.Errorf("with the store back, it has reported below %d of %d", w.below("a"), past)
		}
	})
}
