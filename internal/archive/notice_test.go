package archive

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/shelf"
)

// shortenB lets a and c delete for a while, and then gives b, which kept everything, their retention too.
func (w *world) shortenB() {
	w.region("a").Archive.Retention, w.region("c").Archive.Retention = testRetention, testRetention
	w.start("a1", "b1", "c1")
	w.run(20 * spanTime)
	w.change(func() { w.region("b").Archive.Retention = testRetention })
}

func TestARegionVouchesForItsOldRetentionWhileAShorterOneWaits(t *testing.T) {
	inWorld(t, func(w *world) {
		expect := func(keeps time.Duration) {
			w.t.Helper()
			for range 40 {
				w.run(spanTime / 10)
				w.locked(func() {
					if said := w.archived["b"].keeps; said != keeps {
						w.t.Errorf("the stores are told of %s, and not %s", said, keeps)
					}
				})
			}
		}
		w.shortenB()
		expect(0)
		w.stop("b1")
		w.start("b1")
		expect(0)
		w.confirmRetention("b")
		w.run(2 * spanTime)
		expect(testRetention)
	})
}

func TestNoRegionCallsGoneWhatAnotherKeepsUnderNotice(t *testing.T) {
	inWorld(t, func(w *world) {
		expectServed := func() {
			w.t.Helper()
			for range 40 {
				if w.run(spanTime / 10); w.packagers["a1"].KeptFrom(w.ch) != w.ch.First {
					w.t.Fatal("viewers are refused what b has")
				}
			}
		}
		w.shortenB()
		expectServed()
		w.stop("a1")
		w.start("a1")
		expectServed()
		w.stop("b1")
		expectServed()
		w.start("b1")
		expectServed()
		w.confirmRetention("b")
		w.run(2 * spanTime)
		w.stop("b1") // its last word stands
		if w.run(2 * spanTime); w.packagers["a1"].KeptFrom(w.ch) < w.spanAt(20) {
			w.t.Errorf("after the notice of %s was cut short, viewers are still served", claim.Notice)
		}
	})
}

func TestALongerRetentionBringsBackNoIndexFromMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:1]
		w.region("a").Archive.Retention = testRetention
		p := w.start("a1")
		w.run(4 * spanTime)
		_, err := p.Rows(w.t.Context(), w.ch, w.spanAt(1), w.spanAt(2))
		w.must(err)
		w.run(16 * spanTime)
		w.expectKept("a", w.spanAt(1), w.spanAt(2), false)
		w.change(func() { w.region("a").Archive.Retention = 0 })
		if _, err := p.Rows(w.t.Context(), w.ch, w.spanAt(1), w.spanAt(2)); !errors.Is(err, shelf.ErrExpired) {
			w.t.Errorf("reading what has expired: %v", err)
		}
	})
}
