package archive

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

// shortenB lets a and c delete for a while, and then gives b, which kept everything, their retention too.
func (w *world) shortenB() {
	w.region("a").Archive.Retention, w.region("c").Archive.Retention = testRetention, testRetention
	w.start("a1", "b1", "c1")
	w.run(20 * spanTime)
	w.change(func() { w.region("b").Archive.Retention = testRetention })
}

func TestARegionVouchesForItsOldRetentionWhileAShorterOneWaits(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
			w.t.Errorf("after the notice of %s was cut short, viewers are still served", catalog.Notice)
		}
	})
}

func TestALongerRetentionBringsBackNoIndexFromMemory(t *testing.T) {
	t.Parallel()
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
		if _, err := p.Rows(w.t.Context(), w.ch, w.spanAt(1), w.spanAt(2)); !errors.Is(err, reader.ErrExpired) {
			w.t.Errorf("reading what has expired: %v", err)
		}
	})
}

func TestAPackagerThatStartsWhileARegionIsAwayCallsNothingGoneThatItMayKeep(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before func(*world)
		gone   bool
	}{
		"under notice":            {func(*world) {}, false},
		"confirmed":               {func(w *world) { w.confirmRetention("b") }, true},
		"with no word of the log": {func(w *world) { w.log.down.Store(true) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.shortenB()
				w.run(2 * spanTime)
				c.before(w)
				w.run(2 * spanTime)
				w.stop("a1", "b1")
				p := w.start("a2")
				if w.run(2 * spanTime); p.KeptFrom(w.ch) > w.ch.First != c.gone {
					w.t.Errorf("viewers are refused what is below %d, of a channel from %d", p.KeptFrom(w.ch), w.ch.First)
				}
			})
		})
	}
}

func TestARegionThatHasNeverAnsweredKeepsItsNotice(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, 2*testRetention
		p := w.start("a1")
		w.run(20 * spanTime)
		w.change(func() { w.region("b").Archive.Retention = testRetention })
		w.run(spanTime)
		want, _ := w.grid().SpanAt(w.ch.SlotAt(w.log.Catalog().Mark.Add(-2 * testRetention).UTC()))
		if p.KeptFrom(w.ch) != want || want == w.ch.First {
			w.t.Errorf("viewers are refused what is below %d, and not %d", p.KeptFrom(w.ch), want)
		}
	})
}

func TestALongerRetentionOrAHoldElsewhereListsNothingFromMemory(t *testing.T) {
	t.Parallel()
	for name, widen := range map[string]func(*world){
		"a region's retention":  func(w *world) { w.change(func() { w.region("b").Archive.Retention = 0 }) },
		"a channel's retention": func(w *world) { w.safeguard("the channel's retention", true) },
		"a hold":                func(w *world) { w.safeguard("a hold", true) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.shortenB()
				w.run(2 * spanTime)
				p := w.packagers["a1"]
				_, err := p.Rows(w.t.Context(), w.ch, w.spanAt(1), w.spanAt(2))
				w.must(err)
				w.confirmRetention("b")
				w.run(4 * spanTime)

				era := p.Era(w.ch.Name)
				if widen(w); p.KeptFrom(w.ch) != w.ch.First {
					w.t.Error("viewers are refused what a backup may bring")
				}
				if _, err := p.Rows(w.t.Context(), w.ch, w.spanAt(1), w.spanAt(2)); !errors.Is(err, reader.ErrExpired) || p.Era(w.ch.Name) == era {
					w.t.Errorf("what was deleted is listed from memory: %v, in era %d", err, era)
				}
			})
		})
	}
}

func TestNoRegionCallsGoneWhatAnotherHoldsUnderNotice(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.ch.Holds = w.cluster.Regions[:2], []config.Hold{w.holdOver(w.ch.First, w.spanAt(2))}
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, testRetention
		p := w.start("b1", "a1")
		w.run(10 * spanTime)
		w.safeguard("a hold", false)
		for _, region := range []string{"a", "b"} {
			w.confirmRetention(region)
			if w.run(2 * spanTime); p.Held(w.ch, w.ch.First, w.spanAt(2)) != (region == "a") {
				w.t.Errorf("once %s has let the hold go, viewers are told otherwise than b would", region)
			}
		}
	})
}
