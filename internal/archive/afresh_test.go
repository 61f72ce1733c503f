package archive

import (
	"errors"
	"os"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestALongerRetentionLeavesAnEndedChannelExpired(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true // the low watermark stays below the last windows
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, testRetention
		w.endAfter(4)
		w.start("a1", "b1")
		w.run(14 * spanTime)
		w.packagers["a1"].NoteDecided(time.Now())
		w.packagers["b1"].NoteDecided(time.Now())
		w.run(3 * spanTime)
		w.stop("a1", "b1")
		w.emptied.Store(true)
		w.forgetReports()
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = 0, 0

		w.inject(func(_, op, _ string) error { return map[string]error{"find": errInjected}[op] })
		p := w.start("a1", "b1")
		if w.run(4 * spanTime); w.below("b") == w.ch.End {
			w.t.Error("stores that do not answer were taken to have nothing")
		}
		w.inject(nil)
		w.run(8 * spanTime)
		if s := p.Status(); s.Failing+s.Filling+s.Holed > 0 || w.below("b") != w.ch.End {
			w.t.Errorf("it reports below %d, with %+v", w.below("b"), s)
		}
	})
}

func TestWhatOnlyALostArchiveKeptIsMissingAndNotExpired(t *testing.T) {
	t.Parallel()
	for retention, lost := range map[time.Duration]bool{0: true, testRetention: false} {
		inWorld(t, func(w *world) {
			w.cluster.Regions = w.cluster.Regions[:2]
			w.region("a").Archive.Retention, w.region("b").Archive.Retention = retention, testRetention
			w.start("a1", "b1")
			w.run(20 * spanTime)
			w.stop("a1")
			w.must(os.RemoveAll(w.path("a", "")))
			w.change(func() { w.region("a").Archive.Retention = 0 })
			p := w.start("a1")
			w.run(8 * spanTime)
			_, err := p.Segment(w.t.Context(), w.ch, 0, w.firstMedia(0, w.span(2)))
			if s := p.Status(); errors.Is(err, reader.ErrExpired) == lost || s.Holed > 0 != lost || w.verify("a", false).Broken() > 0 != lost {
				w.t.Errorf("after an archive that kept %s, an old slot gives %v, with %+v and %+v", retention, err, s, w.verify("a", false))
			}
			if w.now()-w.lowWatermark() > 4*testSpan {
				w.t.Errorf("the stores keep %d slots", w.now()-w.lowWatermark())
			}
		})
	}
}

func TestUnderALongerRetentionAnArchiveGetsBackWhatItExpiredBeforeItVouchesForIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true // for want of a region that is down
		w.region("a").Archive.Retention = testRetention
		w.endAfter(24)
		w.start(w.owner("a"))
		w.run(20 * spanTime)
		w.expectRetained("a")
		w.change(func() { w.region("a").Archive.Retention = 0 })
		w.run(10 * spanTime)
		w.expectKept("a", w.ch.First, w.ch.End, true)
		if last := w.archived["a"]; last.keeps != 0 || last.below != w.ch.End {
			w.t.Errorf("it reports %+v", last)
		}
	})
}

func TestUnderANewHoldAnArchiveGetsBackWhatItExpiredBeforeItVouchesForIt(t *testing.T) {
	t.Parallel()
	for _, retention := range []time.Duration{testRetention, testRetention + 2*spanTime} {
		inWorld(t, func(w *world) {
			w.onlyRegions(1)
			w.keep = true
			w.region("a").Archive.Retention = testRetention
			w.endAfter(24)
			w.start(w.owner("a"))
			w.run(20 * spanTime)
			w.expectKept("a", w.ch.First, w.spanAt(8), false)
			held := *w.ch
			held.Holds = []config.Hold{w.holdOver(w.spanAt(1)+1, w.spanAt(3)), w.holdOver(w.spanAt(5), w.spanAt(6)+1)}
			w.change(func() { w.region("a").Archive.Retention, w.cluster.Channels = retention, []*config.Channel{&held} })
			w.run(10 * spanTime)
			w.expectKept("a", w.spanAt(1), w.spanAt(3), true)
			w.expectKept("a", w.spanAt(3), w.spanAt(5), false)
			w.expectKept("a", w.spanAt(5), w.spanAt(7), true)
			if last := w.archived["a"]; last.holds != held.HoldsID() || last.below != w.ch.End {
				w.t.Errorf("it reports %+v", last)
			}
		})
	}
}

func TestWhatALostArchiveHadExpiredUnderAShorterRetentionIsNotMissing(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true // the low watermark stays below the last windows
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, testRetention
		w.endAfter(4)
		w.start("a1", "b1")
		w.run(14 * spanTime)
		w.packagers["a1"].NoteDecided(time.Now())
		w.packagers["b1"].NoteDecided(time.Now())
		w.run(3 * spanTime)
		w.emptied.Store(true)
		w.change(func() { w.region("a").Archive.Retention = 0 })
		w.run(3 * spanTime)

		w.stop("a1")
		w.must(os.RemoveAll(w.path("a", "")))
		p := w.start("a1")
		w.run(8 * spanTime)
		if s, r := p.Status(), w.verify("a", false); s.Failing+s.Filling+s.Holed+r.Broken() > 0 || w.below("a") != w.ch.End {
			w.t.Errorf("it reports below %d, with %+v and %+v", w.below("a"), s, r)
		}
	})
}

func TestWhatALostArchiveHadRegainedOrKeptIsMissingAndNotExpired(t *testing.T) {
	t.Parallel()
	for name, keepBelowMark := range map[string]func(*world){
		"regained": func(w *world) {
			w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, 24*spanTime
			w.start("a1", "b1")
			w.run(14 * spanTime)
			w.expectKept("a", w.ch.First, w.spanAt(3), false)
			w.change(func() { w.region("a").Archive.Retention = 0 })
			w.run(22 * spanTime)
		},
		"before an abandoned hole": func(w *world) {
			w.addStores(1)
			w.region("b").Archive.Retention = testRetention
			w.start("a1", "b1")
			w.run(20 * spanTime)
			w.removeSpan("a", 4)
			_, err := w.abandon("a", w.spanAt(5))
			w.must(err)
			w.stop("b1")
			w.start("b1")
			w.run(4 * spanTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.cluster.Regions = w.cluster.Regions[:2]
				keepBelowMark(w)
				w.expectKept("a", w.spanAt(2), w.spanAt(3), true)
				w.expectKept("b", w.spanAt(2), w.spanAt(3), false)
				w.stop("a1")
				w.must(os.RemoveAll(w.path("a", "")))
				p := w.start("a1")
				w.run(8 * spanTime)
				_, err := p.Segment(w.t.Context(), w.ch, 0, w.firstMedia(0, w.spanAt(2)))
				if s := p.Status(); errors.Is(err, reader.ErrExpired) || s.Holed == 0 {
					w.t.Errorf("a slot that only it had gives %v, with %+v", err, s)
				}
			})
		})
	}
}

// A playlist of gaps names the track's first init segment, though no index does.
func TestANewArchiveCopiesTheInitSegmentsForAHoldThatIsAllGaps(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		for _, region := range []string{"a", "b", "c"} {
			w.region(region).Archive.Retention = testRetention
		}
		w.gap = func(_ int, n timeline.Slot) bool { return n >= w.spanAt(2) }
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(3), w.spanAt(4))}
		w.endAfter(8)
		w.start("a1", "b1")
		w.runBesideAnotherChannel(20)
		w.start("c1")
		w.runBesideAnotherChannel(8)
		w.expectKept("c", w.spanAt(3), w.spanAt(4), true)
		for track := range w.ch.Tracks {
			if key := object.InitKey(w.ch, track, outcome.Digest{}); w.files("c")[key] != string(w.initBytes(track, w.ch.First)) {
				w.t.Errorf("it lacks %s", key)
			}
		}
	})
}
