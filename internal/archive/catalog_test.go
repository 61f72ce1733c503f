package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestALossIsNotCalledOneWhileARegionIsSilent(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(8)
		a := w.start("b1", "c1", "a1")
		w.run(12 * spanTime)
		w.stop("b1", "c1")
		for _, region := range []string{"a", "b", "c"} {
			w.removeSpan(region, 3)
		}
		if w.run(4 * spanTime); a.Status().Holed > 0 || a.Status().Filling == 0 {
			w.t.Errorf("while the other regions are silent: %+v", a.Status())
		}
		w.start("b1", "c1")
		w.run(2 * spanTime)
		if lost, want := a.worker().worker.Status().Lost, reconcile.Range(w.spanAt(3), w.spanAt(4)); !slices.Equal(lost, want) {
			w.t.Errorf("%v is called lost, and not %v", lost, want)
		}
	})
}

func TestWithoutTheLogAllButExpiryGoesOnAndThenAFullArchiveDeletes(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention = testRetention
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(1), w.spanAt(2)), w.holdOver(w.spanAt(7), w.spanAt(8))}
		w.gap = func(_ int, n timeline.Slot) bool { return n >= w.spanAt(3) && n < w.spanAt(10) }
		w.endAfter(40)
		a := w.start("b1", "c1", "a1")
		w.run(2 * spanTime)
		w.log.down.Store(true)
		w.run(44 * spanTime)
		w.removeSpan("a", 12)
		w.run(4 * spanTime)
		if w.expectWhole("a", "b"); !a.Status().ExpiryWaits || w.packagers["b1"].Status().ExpiryWaits {
			w.t.Fatalf("without the log: %+v", a.Status())
		}
		_, err := a.Rows(w.t.Context(), w.ch, w.ch.First, w.ch.End)
		w.must(err)

		takedown := config.Takedown{Channel: w.ch.Name, From: w.spanAt(1), To: w.spanAt(1) + 2}
		lateKey := func(n timeline.Slot) string { return object.LateCopies.Key(w.ch, 0, n, object.LateOrigin{}) }
		held, gone := lateKey(w.spanAt(7)), []string{lateKey(w.spanAt(6)), lateKey(takedown.From)}
		for _, region := range []string{"a", "b", "c"} {
			w.restore(region, map[string]string{held: "late", gone[0]: "late", gone[1]: "late"})
		}
		a.config.TakeDown(takedown)
		w.run(spanTime)
		if err := w.holds(w.reader("a"), 0, takedown.From); !errors.Is(err, object.ErrTakenDown) {
			w.t.Errorf("a slot that is taken down gives %v", err)
		}

		w.inject(func(region, op, _ string) error { return map[string]error{"a put": syscall.ENOSPC}[region+" "+op] })
		w.log.down.Store(false)
		w.runBesideAnotherChannel(3)
		// The second hold lies in a run of gaps, whose one index stays.
		want := reconcile.Range(w.spanAt(1), w.spanAt(2)).Union(reconcile.Range(w.spanAt(6), w.spanAt(10)))
		page, err := spans.List(w.t.Context(), w.reader("a"), w.grid(), w.ch.First)
		if w.must(err); !slices.Equal(page.Whole, want) || !slices.Equal(page.Present, want) || a.Status().ExpiryWaits {
			w.t.Errorf("it has %v, of which %v is whole, and should have %v: %+v", page.Present, page.Whole, want, a.Status())
		}
		if files := w.files("a"); files[held] == "" || files[gone[0]]+files[gone[1]] != "" {
			w.t.Error("late copies do not go by the hold, the retention and the takedown")
		}
	})
}

func TestLongHistoriesAreListedAtAPace(t *testing.T) {
	t.Parallel()
	const channels = 8 * pagesPerSecond
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.region("a").Packagers = w.cluster.Regions[:1], w.region("a").Packagers[:1]
		w.lost = w.ch.First - w.ch.First%testSpan
		w.ch.First -= 2 * blob.MaxList * testSpan
		for i := 1; i < channels; i++ {
			twin := *w.ch
			twin.Name = fmt.Sprint("twin", i)
			w.cluster.Channels = append(w.cluster.Channels, &twin)
		}
		listed := map[string]bool{}
		w.inject(func(_, op, dir string) error {
			if op == "list" && strings.HasSuffix(dir, "/tracks/audio") {
				w.locked(func() { listed[dir] = true })
			}
			return nil
		})
		w.start("a1")
		listedAfter := func(d time.Duration) (count int) {
			w.run(d)
			w.locked(func() { count = len(listed) })
			return count
		}
		if early, late := listedAfter(time.Second), listedAfter(4*spanTime); early > channels/2 || late != channels {
			w.t.Errorf("of %d it has listed %d at once, and %d in the end", channels, early, late)
		}
	})
}
