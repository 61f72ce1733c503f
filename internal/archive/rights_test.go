package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// spanAt returns the first slot of the channel's nth span.
func (w *world) spanAt(n int64) timeline.Slot { return object.SpanEnd(w.ch, testSpan, w.ch.First, n) }

func (w *world) holdOver(from, to timeline.Slot) config.Hold {
	return config.Hold{From: w.ch.Start(from).UTC(), Until: w.ch.Start(to).UTC()}
}

// restartWith gives the running packagers a file in which the channel is edited.
func (w *world) restartWith(edit func(*config.Channel)) {
	names := slices.Sorted(maps.Keys(w.packagers))
	w.stop(names...)
	edit(w.ch)
	w.start(names...)
}

// expectKept checks a region's own copy of [from, to), or that it has none.
func (w *world) expectKept(region string, from, to timeline.Slot, kept bool) {
	w.t.Helper()
	own := &reader.Reader{Reader: blob.NewFolder(w.region(region).Archive.Dir)}
	for n := from; n < to; n++ {
		if err := errors.Join(w.holds(own, 0, n), w.holds(own, 1, n)); kept && err != nil || !kept && !errors.Is(err, blob.ErrNotFound) {
			w.t.Fatalf("%s, slot %d of %d to %d: kept should be %v: %v", region, n, from, to, kept, err)
		}
	}
}

func (w *world) confirmRetention(regions ...string) {
	for _, region := range regions {
		w.confirm(region, "")
	}
}

func TestAChannelsOwnRetentionWaitsForItsNoticeBothWays(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.region("b").Archive.Retention = w.cluster.Regions[:2], testRetention
		w.start("b1", "a1")
		w.run(spanTime)
		w.restartWith(func(ch *config.Channel) { ch.ArchiveRetention = 30 * spanTime })
		a := w.packagers["a1"]
		w.run(39 * spanTime)
		w.expectKept("a", w.ch.First, w.spanAt(38), true) // shorter than for ever, so it waits
		w.expectKept("b", w.ch.First, w.spanAt(5), false) // longer than the region's, so it does not
		w.expectKept("b", w.spanAt(12), w.spanAt(38), true)
		if waiting := a.Status().Releasing; !slices.Equal(waiting, []string{"news"}) {
			w.t.Errorf("the status has %v waiting", waiting)
		}
		w.confirmRetention("a")
		w.run(4 * spanTime)
		w.expectKept("a", w.ch.First, w.spanAt(10), false)
		if from := a.KeptFrom(w.ch); from < w.spanAt(10) || from > w.spanAt(15) {
			w.t.Errorf("viewers are served from slot %d", from-w.ch.First)
		}

		w.restartWith(func(ch *config.Channel) { ch.ArchiveRetention = 0 })
		w.run(4 * spanTime)
		w.expectKept("b", w.spanAt(20), w.spanAt(44), true) // going back to the region's is a shortening too
	})
}

func TestAHoldOutlastsTheRetentionAndIsRepaired(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		for _, region := range []string{"a", "b", "c"} {
			w.region(region).Archive.Retention = testRetention
		}
		usual := w.gap
		w.gap = func(track int, n timeline.Slot) bool { return usual(track, n) || w.spanAt(8) <= n && n < w.spanAt(15) }
		// The second starts inside a run of gaps that shares one index.
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(2)+1, w.spanAt(4)+1), w.holdOver(w.spanAt(13), w.spanAt(17))}
		expectHeld := func(region string) {
			w.t.Helper()
			w.expectKept(region, w.spanAt(2), w.spanAt(5), true)
			w.expectKept(region, w.spanAt(13), w.spanAt(17), true)
			w.expectKept(region, w.ch.First, w.spanAt(2), false)
			w.expectKept(region, w.spanAt(5), w.spanAt(11), false)
			w.expectKept(region, w.spanAt(17), w.spanAt(30), false)
			if r := w.verify(region, false); len(r.Findings) > 0 || r.HeldSlots < 5*testSpan {
				w.t.Fatalf("%s: %+v", region, r)
			}
		}
		a := w.start("b1", "c1", "a1")
		w.run(45 * spanTime)
		expectHeld("a")
		if !a.Held(w.ch, w.spanAt(2), w.spanAt(5)) || a.Held(w.ch, w.spanAt(2), w.spanAt(5)+1) {
			w.t.Error("viewers would be told otherwise of what is held")
		}

		w.must(os.Remove(w.path("a", object.TrackKey(w.ch, 1, w.spanAt(3), w.spanAt(4)))))
		w.must(os.Remove(w.path("a", object.Indexes(w.ch).Key(w.spanAt(15)))))
		if r := w.verify("a", false); len(r.Findings) != 2 {
			w.t.Errorf("verify should find both: %+v", r.Findings)
		}
		w.must(os.RemoveAll(w.region("c").Archive.Dir))
		w.run(15 * spanTime)
		expectHeld("a")
		expectHeld("c")
		for name, p := range w.packagers {
			if s := p.Status(); s.Holed+s.Failing+s.Filling > 0 {
				w.t.Errorf("%s: %+v", name, s)
			}
		}
	})
}

func TestADroppedHoldLapsesOnlyAfterItsNotice(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(2)
		w.region("a").Archive.Retention = testRetention
		w.ch.Holds = []config.Hold{{From: w.ch.Start(w.spanAt(2)).UTC()}}
		w.endAfter(6)
		w.start("a1", "b1")
		w.run(10 * spanTime)
		w.restartWith(func(ch *config.Channel) { ch.Holds = nil })
		a := w.packagers["a1"]
		a.NoteDecided(time.Now().Add(time.Hour)) // another channel goes on
		w.run(10 * spanTime)
		w.expectKept("a", w.ch.First, w.spanAt(2), false)
		w.expectKept("a", w.spanAt(2), w.ch.End, true)
		w.confirmRetention("a")
		w.run(4 * spanTime)
		w.expectKept("a", w.ch.First, w.ch.End, false)
	})
}

func TestAChannelThatIsPutBackWithoutItsTermsGetsTheSameNotice(t *testing.T) {
	t.Parallel()
	for _, safeguard := range []string{"a hold", "the channel's retention"} {
		inWorld(t, func(w *world) {
			w.recordUnder(safeguard)
			w.change(func() { w.cluster.Channels = nil })
			w.confirmRetention("a")
			w.runBesideAnotherChannel(2)
			w.safeguard(safeguard, false)
			w.runBesideAnotherChannel(6)
			w.expectKept("a", w.ch.First, w.ch.End, true)
			if waiting := w.packagers["a1"].Status().Releasing; len(waiting) != 1 {
				w.t.Errorf("without %s, the status has %v waiting", safeguard, waiting)
			}
		})
	}
}

// expectErased checks that a region has no byte of a takedown, and every other slot.
func (w *world) expectErased(region string, takedown config.Takedown) {
	w.t.Helper()
	own := &reader.Reader{Reader: blob.NewFolder(w.region(region).Archive.Dir)}
	all := strings.Join(slices.Collect(maps.Values(w.files(region))), "")
	for n := w.ch.First; n < w.ch.End; n++ {
		if n < takedown.From || n >= takedown.To {
			w.must(errors.Join(w.holds(own, 0, n), w.holds(own, 1, n)))
		} else if strings.Contains(all, fmt.Sprintf("slot %d;", n)) {
			w.t.Fatalf("%s still has slot %d", region, n)
		}
	}
	if r := w.verify(region, false); len(r.Findings) > 0 || r.TakenDown == 0 || r.Lost > 0 {
		w.t.Fatalf("%s: %+v", region, r)
	}
	if marked, err := ownership.Takedowns(w.t.Context(), own); err != nil || !marked.Has(takedown) {
		w.t.Fatalf("%s has the marks %v: %v", region, marked, err)
	}
}

func TestATakedownIsErasedEverywhereAndNeverRefilled(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(8)
		takedown := config.Takedown{Channel: "news", From: w.spanAt(2) + 2, To: w.spanAt(5) + 2}
		w.start("a1", "b1", "c1")
		w.run(11 * spanTime)
		w.stop("c1")
		w.inject(func(region, op, key string) error {
			if region == "b" && op == "put" && strings.Contains(key, "video") {
				return errInjected
			}
			return nil
		})
		w.packagers["a1"].config.TakeDown(takedown)
		w.packagers["b1"].config.TakeDown(takedown)
		w.run(spanTime)
		w.expectErased("a", takedown)
		if r := w.verify("b", false); len(r.Findings) != 4 {
			w.t.Errorf("verify should name the four objects that b has yet to erase: %+v", r.Findings)
		}

		// Region a is wiped, and its only sources still have the bytes: one is failing, and one has not heard.
		w.start("c1")
		w.must(os.RemoveAll(w.region("a").Archive.Dir))
		w.run(6 * spanTime)
		w.expectErased("a", takedown)

		// With no word from any store, the archive's own mark keeps a damaged object from being repaired with them.
		w.stop("a1")
		a, key := w.start("a1"), object.TrackKey(w.ch, 0, w.spanAt(2), w.spanAt(3))
		w.must(os.Remove(w.path("a", key)))
		w.run(12 * spanTime)
		w.expectErased("a", takedown)
		if _, err := a.Segment(w.t.Context(), w.ch, 0, takedown.From); !errors.Is(err, object.ErrTakenDown) {
			w.t.Errorf("reading it gave %v", err)
		}
		w.stop("a1")
		w.must(os.Remove(w.path("a", key)))
		w.verify("a", true)
		w.expectErased("a", takedown)

		w.inject(nil)
		w.packagers["c1"].config.TakeDown(takedown)
		w.run(spanTime)
		for _, region := range []string{"b", "c"} {
			if w.expectErased(region, takedown); !maps.Equal(w.files(region), w.files("a")) {
				w.t.Errorf("regions a and %s differ", region)
			}
		}
	})
}

func TestATakedownThatOvertakesAWriteIsNotWritten(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(4)
		takedown := config.Takedown{Channel: "news", From: w.spanAt(1), To: w.spanAt(1) + 2}
		a := w.start("a1")
		w.inject(func(_, op, key string) error {
			if op == "find" && key == fmt.Sprint(w.spanAt(1)+3) {
				a.config.TakeDown(takedown)
				time.Sleep(5 * eraseEvery) // so that the first pass finds no object
			}
			return nil
		})
		w.run(7 * spanTime)
		w.expectErased("a", takedown)
	})
}

func TestTheListShowsGapsHoldsAndTakedownsWithoutReadingMedia(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.region("a").Archive.Retention = 12 * spanTime
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(2), w.spanAt(4))}
		w.gap = func(track int, n timeline.Slot) bool {
			return w.spanAt(21)+2 <= n && n < w.spanAt(24) || track == 1 && n == w.spanAt(3)
		}
		a := w.start("a1")
		w.run(14 * spanTime)
		a.config.TakeDown(config.Takedown{Channel: "news", From: w.spanAt(8) + 1, To: w.spanAt(9)})
		w.run(16 * spanTime)
		a.config.TakeDown(config.Takedown{Channel: "news", From: w.spanAt(25), To: w.spanAt(25) + 1})
		w.run(2 * time.Second)
		w.must(os.Remove(w.path("a", object.Indexes(w.ch).Key(w.spanAt(26)))))
		w.inject(func(_, _, key string) error {
			if strings.HasSuffix(key, ".m4s") {
				w.t.Errorf("%s was read", key)
			}
			return nil
		})
		duty, _ := w.log.Catalog().Terms(w.ch.Name).Of("a")
		oldest := w.grid().Touching(duty.Owed)[2]
		list, err := audit.List(w.t.Context(), w.cluster, "a", w, w.ch, 0, w.spanAt(28))
		w.must(err)
		w.inject(nil)

		var got, want []string
		for _, s := range list.Stretches {
			got = append(got, fmt.Sprint(w.ch.SlotAt(s.To), " ", s.State, s.Tracks))
		}
		for _, s := range []struct {
			to   timeline.Slot
			what string
		}{
			{w.spanAt(2), "expired[]"}, {w.spanAt(3), "recorded[]"}, {w.spanAt(3) + 1, "gap[audio]"}, {w.spanAt(4), "recorded[]"},
			{w.spanAt(8) + 1, "expired[]"}, {w.spanAt(9), "taken down and erased[]"}, {oldest, "expired[]"}, {w.spanAt(21) + 2, "recorded[]"},
			{w.spanAt(24), "gap[]"}, {w.spanAt(25), "recorded[]"}, {w.spanAt(25) + 1, "taken down[]"}, {w.spanAt(26), "recorded[]"},
			{w.spanAt(27), "missing[]"}, {w.spanAt(28), "recorded[]"},
		} {
			want = append(want, fmt.Sprint(s.to, " ", s.what))
		}
		if !slices.Equal(got, want) || len(list.Holds) != 1 || list.Retention.Keeps != 12*spanTime {
			w.t.Errorf("got  %q\nwant %q\n%+v", got, want, list.Holds)
		}
	})
}

func TestATakedownIsErasedFromTheLastSpanByAPackagerThatDoesNotKnowTheEnd(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.gap = func(int, timeline.Slot) bool { return false }
		w.endAfter(3)
		w.start("a1")
		w.run(6 * spanTime)
		end := w.ch.End
		takedown := config.Takedown{Channel: "news", From: end - 1, To: end}
		w.stop("a1")
		w.ch.End = config.Forever
		a := w.start("a1")
		a.cutOff.Store(true)
		a.config.TakeDown(takedown)
		w.run(spanTime)
		w.stop("a1")
		w.ch.End = end
		w.expectErased("a", takedown)
	})
}

func TestARefillIsNotDoneUntilItHasTheHolds(t *testing.T) {
	t.Parallel()
	for _, retention := range []time.Duration{testRetention, 0} {
		inWorld(t, func(w *world) {
			w.cluster.Regions = w.cluster.Regions[:2]
			w.region("a").Archive.Retention, w.region("b").Archive.Retention = retention, testRetention
			for n := int64(1); n < 12; n += 2 {
				w.ch.Holds = append(w.ch.Holds, w.holdOver(w.spanAt(n), w.spanAt(n)+1))
			}
			w.start("a1", "b1")
			w.run(22 * spanTime)
			w.stop("a1")
			w.must(os.RemoveAll(w.path("a", "")))
			p := w.start("a1")
			for range 100 {
				if w.run(time.Second); w.below("a") > w.spanAt(21) && p.Status().Filling == 0 && len(w.files("a")) > 12 {
					break
				}
			}
			for n := int64(1); n < 12; n += 2 {
				w.expectKept("a", w.spanAt(n), w.spanAt(n+1), true)
			}
		})
	}
}

// runBesideAnotherChannel lets spans pass while a channel that is on air keeps the packagers' time.
func (w *world) runBesideAnotherChannel(spans int) {
	for range spans {
		w.run(spanTime)
		for _, p := range w.packagers {
			p.NoteDecided(time.Now())
		}
	}
}

// expireThenHold ends the channel, lets it pass out of a's retention, and b's if that has one, and then holds all of it.
func (w *world) expireThenHold(retentionOfB time.Duration) {
	w.cluster.Regions = w.cluster.Regions[:2]
	w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, retentionOfB
	w.gap = func(int, timeline.Slot) bool { return false }
	w.endAfter(3)
	w.start("a1", "b1")
	w.runBesideAnotherChannel(20)
	if r := w.verify("a", false); len(r.Findings) > 0 || r.Bytes > 0 {
		w.t.Fatalf("before the hold, it has not expired cleanly: %+v", r)
	}
	w.restartWith(func(ch *config.Channel) { ch.Holds = []config.Hold{w.holdOver(ch.First, ch.End)} })
	w.run(2 * spanTime)
}

func (w *world) expectAlarm(region string, alarm bool) {
	w.t.Helper()
	findings, status := w.verify(region, false).Findings, w.packagers[region+"1"].Status()
	if len(findings) > 0 != alarm || status.Holed > 0 != alarm || status.Filling > 0 {
		w.t.Errorf("%s should raise an alarm: %t; it has %+v and %+v", region, alarm, findings, status)
	}
}

func TestAHoldOverAnEndedChannelThatHasExpiredFindsNothingBroken(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.expireThenHold(testRetention)
		w.expectAlarm("a", false)
		deleted, _ := w.packagers["a1"].Deleted(w.t.Context(), w.ch, w.spanAt(2), w.ch.End)
		if !reconcile.Range(w.spanAt(2), w.ch.End).Within(deleted) {
			w.t.Errorf("viewers are told that only %v is deleted", deleted)
		}

		for _, wiped := range []string{"a", "b"} {
			w.stop(wiped + "1")
			w.must(os.RemoveAll(w.path(wiped, "")))
			w.start(wiped + "1")
			w.runBesideAnotherChannel(6)
			w.expectAlarm("a", false)
			w.expectAlarm("b", false)
		}
	})
}

func TestTheLossOfAHeldLastSpanIsNotExcusedByAnEarlierExpiry(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.expireThenHold(0)
		w.run(2 * spanTime)
		w.expectKept("a", w.ch.First, w.ch.End, true)
		if deleted, _ := w.packagers["a1"].Deleted(w.t.Context(), w.ch, w.ch.First, w.ch.End); len(deleted) > 0 {
			w.t.Errorf("viewers are told that %v is deleted", deleted)
		}
		lost := object.TrackKey(w.ch, 0, w.spanAt(3), w.ch.End)
		w.must(errors.Join(os.Remove(w.path("a", lost)), os.Remove(w.path("b", lost))))
		w.run(4 * spanTime)
		w.expectAlarm("a", true)
	})
}

func TestVerifyKnowsATakedownThatItsArchiveHasMissed(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"a region", "a store"} {
		inWorld(t, func(w *world) {
			w.gap = func(int, timeline.Slot) bool { return false }
			w.cluster.Regions = w.cluster.Regions[:2]
			w.addStores(3)
			w.endAfter(3)
			b := w.start("a1", "b1")
			w.run(6 * spanTime)
			w.stop("a1")
			takedown := config.Takedown{Channel: "news", From: w.spanAt(1), To: w.spanAt(1) + 2}
			if witness == "a store" {
				w.stop("b1")
				w.decided = w.decided.With(takedown)
			} else {
				b.config.TakeDown(takedown)
				w.run(spanTime)
			}
			if r := w.verify("a", false); len(r.Findings) != len(w.ch.Tracks) {
				w.t.Errorf("%s knows of it, and verify finds %+v", witness, r.Findings)
			}
			if w.verify("a", true); w.verify("a", false).TakenDown != 4 {
				w.t.Errorf("%s knows of it, and repair does not erase it", witness)
			}
		})
	}
}

func TestVerifyDoesNotSayThatNothingIsRecordedOfAChannelThatIsHeld(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.expireThenHold(0)
		w.run(2 * spanTime)
		if r := w.verify("a", false); r.HeldSlots == 0 || !strings.Contains(r.Summary(w.ch), fmt.Sprint(r.Objects, " objects")) {
			w.t.Errorf("it says %q of %+v", r.Summary(w.ch), r)
		}
	})
}
