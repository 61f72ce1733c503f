package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// span returns the first slot of the world's nth span.
func (w *world) span(n int64) timeline.Slot { return object.SpanEnd(w.ch, testSpan, w.ch.First, n) }

func (w *world) trackKey(track int, n int64) string {
	return object.TrackKey(w.ch, track, w.span(n), w.span(n+1))
}

func TestAnythingMissingAndAnyDamagedIndexIsRepairedUnasked(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(4)
		p := w.start("b1", "a1")
		w.run(20 * spanTime)
		whole := w.files("a")
		for key := range whole {
			for name, harm := range harms {
				if key == object.EndKey(w.ch) || name != "removed" && !strings.HasSuffix(key, ".idx") {
					continue
				}
				harm(w, key)
				if w.run(11 * spanTime); !maps.Equal(whole, w.files("a")) {
					w.t.Fatalf("%s %s was not mended: %+v", name, key, p.Status())
				}
			}
		}
	})
}

func TestAChannelThatIsOnAirIsCheckedFromItsStartAgainAndAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.start("a1", "b1")
		w.run(12 * spanTime)
		for round := range int64(3) {
			harms["removed"](w, w.trackKey(1, 1+round))
			if w.run(5 * spanTime); w.files("a")[w.trackKey(1, 1+round)] == "" {
				w.t.Fatalf("round %d: the object is still missing", round)
			}
		}
	})
}

func TestADamagedNewestIndexDoesNotStopARestart(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(8)
		p := w.start("b1", "a1")
		w.run(4 * spanTime)
		newest := object.SpanStart(w.ch, testSpan, p.Status().Channels[0].Below-1)
		w.stop("a1")
		damage(w, "a", object.Indexes(w.ch).Key(newest))
		w.start("a1")
		w.run(7 * spanTime)
		w.expectWhole("a", "b")
	})
}

func TestAViewersReadRepairsADamagedSegment(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(4)
		p := w.start("b1", "a1")
		w.run(8 * spanTime)
		damage(w, "a", w.trackKey(0, 1))
		for n := w.span(1); n < w.span(2); n++ {
			if b, err := p.Segment(w.t.Context(), w.ch, 0, n); !w.gap(0, n) && (err != nil || string(b) != string(segmentBytes(0, n))) {
				w.t.Errorf("slot %d: %q, %v", n, b, err)
			}
		}
		w.run(time.Second)
		w.expectWhole("a", "b")
	})
}

func TestAHoleInEveryRegionIsReportedAndStopsNothing(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.start("a1", "b1")
		w.run(10 * spanTime)
		w.stop("b1")
		w.must(os.RemoveAll(w.path("b", "")))
		harms["removed"](w, w.trackKey(0, 1))
		harms["removed"](w, w.trackKey(0, 3))
		harms["removed"](w, object.Indexes(w.ch).Key(w.span(3)))
		p := w.start("b1")
		w.run(12 * spanTime)
		if status := p.Status(); w.now()-w.lowWatermark() > 4*testSpan || status.Holed != 1 || status.Filling != 0 {
			w.t.Errorf("the stores keep %d slots, with %+v", w.now()-w.lowWatermark(), status)
		}
		if r := w.verify("b", false); r.Broken() != 2 || r.From != w.ch.First {
			w.t.Errorf("wanted just the two holes: %+v", r)
		}
	})
}

func TestASegmentThatNoStoreDeliversHoldsBackFreeingButNotRecording(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(12)
		lost := fmt.Sprint(w.span(2) + 1)
		w.gap = func(int, timeline.Slot) bool { return false }
		w.inject(func(_, op, key string) error { return map[string]error{"find " + lost: errInjected}[op+" "+key] })
		p := w.start("a1", "b1")
		w.run(16 * spanTime)
		if ch := p.Status().Channels[0]; ch.Below != w.ch.End || w.below("b") != w.span(2) || ch.Error == "" {
			w.t.Fatalf("the stores were told %d, with %+v", w.below("b"), ch)
		}
		w.inject(nil)
		if w.run(3 * spanTime); w.lowWatermark() != w.ch.End {
			w.t.Errorf("the stores still keep the channel: %+v", p.Status())
		}
		w.expectWhole("a", "b")
	})
}

func TestArchivesThatDisagreeAreAnAlarmUntilOneIsPutRight(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.endAfter(3)
		p := w.start("b1", "a1")
		w.run(8 * spanTime)
		for n := range int64(4) {
			rewrite(w, "b", object.Indexes(w.ch).Key(max(w.span(n), w.ch.First)), func(b []byte) []byte {
				x, _, err := object.Decode(b)
				w.must(err)
				for _, row := range x.Rows {
					if !row.Tracks[0].IsGap() {
						row.Tracks[0].Checksum[0] ^= 1
					}
				}
				return x.Encode()
			})
		}
		if w.run(8 * spanTime); p.Status().Disagreeing != 1 || w.verify("a", false).Broken() == 0 {
			w.t.Fatalf("nobody noticed: %+v", p.Status())
		}
		w.must(os.RemoveAll(w.path("b", "")))
		if w.run(10 * spanTime); p.Status().Disagreeing != 0 {
			w.t.Errorf("the alarm stays: %+v", p.Status())
		}
	})
}

// A span is a minute with the default settings.
func TestAnIdleArchiveGetsOneListingAndUnderOneGetForAChannelAndSpan(t *testing.T) {
	t.Parallel()
	const channels, spans = 24, 24
	for _, packagers := range []int{1, 2, 5} {
		t.Run(fmt.Sprint(packagers), func(t *testing.T) {
			t.Parallel() // each mostly waits for the disk
			inWorld(t, func(w *world) {
				w.keep, w.cluster.Regions = true, w.cluster.Regions[:2]
				for i := 1; i < channels; i++ {
					twin := *w.ch
					twin.Name = fmt.Sprint("twin", i)
					w.cluster.Channels = append(w.cluster.Channels, &twin)
				}
				w.region("a").Packagers = nil
				for i := range packagers {
					name := fmt.Sprint("a", i)
					w.region("a").Packagers = append(w.region("a").Packagers, config.Packager{Name: name, Address: name})
				}
				w.start("b1")
				for _, p := range w.region("a").Packagers {
					w.start(p.Name)
				}
				count := func() (gets, lists float64) {
					for _, p := range w.region("a").Packagers {
						gets, lists = gets+float64(w.packagers[p.Name].gets.Load()), lists+float64(w.packagers[p.Name].lists.Load())
					}
					return gets / channels / spans, lists / channels / spans
				}
				w.run(6 * spanTime)
				getsBefore, listsBefore := count()
				w.run(spans * spanTime)
				gets, lists := count()
				w.t.Logf("%d packagers: %.2f GETs and %.2f listings", packagers, gets-getsBefore, lists-listsBefore)
				if gets-getsBefore > 1 || lists-listsBefore > 1.001 {
					w.t.Fail()
				}
			})
		})
	}
}

func TestARefillingArchiveReportsWhatItHasRecordedMeanwhile(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.gap = func(int, timeline.Slot) bool { return false }
		w.start("a1", "b1")
		w.run(10 * spanTime)
		w.stop("b1")
		w.must(os.RemoveAll(w.path("b", "")))
		lowWatermark, old, lost := w.lowWatermark(), w.trackKey(0, 1), w.trackKey(0, 18)
		w.inject(func(region, op, key string) error {
			return map[string]error{"b put " + old: errInjected, "b find " + fmt.Sprint(w.span(18)): errInjected, "a get " + lost: errInjected}[region+" "+op+" "+key]
		})
		p := w.start("b1")
		w.run(6 * spanTime)
		if h, _ := p.worker().holdings(); p.Status().Filling != 1 || h.Verified.Overlaps(w.ch.First, lowWatermark) || w.below("b") < w.now()-3*testSpan {
			w.t.Fatalf("with the low watermark at %d, it reports %+v", lowWatermark, h)
		}
		if w.run(12 * spanTime); p.alsoFrom.Load() != w.span(19) || p.alsoTo.Load() < w.now()-3*testSpan {
			w.t.Fatalf("with a hole before %d, it reports %d to %d", w.span(19), p.alsoFrom.Load(), p.alsoTo.Load())
		}
	})
}

func TestWhatOneStoreKeepsBelowTheLowWatermarkIsRecordedAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.gap = func(int, timeline.Slot) bool { return false }
		w.start("a1", "b1")
		w.run(10 * spanTime)
		w.stop("a1", "b1")
		w.must(errors.Join(os.RemoveAll(w.path("a", "")), os.RemoveAll(w.path("b", ""))))
		p := w.start("a1", "b1")
		w.run(3 * spanTime) // they find the past nowhere, before that store is heard

		kept := reconcile.Range(w.span(2), w.span(4))
		w.locked(func() { w.keptByOne = kept })
		w.run(spanTime)
		h, _ := p.worker().holdings()
		if !kept.Within(h.Verified) || h.Verified.Has(kept[0]-1) || h.Verified.Has(kept[1]) {
			w.t.Fatalf("with %v kept, it reports %v", kept, h.Verified)
		}
		for n := kept[0]; n < kept[1]; n++ {
			w.must(errors.Join(w.holds(w.reader("a"), 0, n), w.holds(w.reader("b"), 1, n)))
		}
	})
}
