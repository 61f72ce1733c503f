package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/plan/config"
)

// holdTooLate lets an ended channel expire in two regions and in the stores, which keep its outcomes, and then holds it.
// Packagers still have the tracks that were watched in memory.
func (w *world) holdTooLate(watched ...int) {
	w.cluster.Regions, w.keep = w.cluster.Regions[:2], true
	w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, testRetention
	w.endAfter(3)
	w.start("a1", "b1")
	w.runBesideAnotherChannel(20)
	w.emptied.Store(true)
	w.restartWith(func(ch *config.Channel) { ch.Holds, w.watched = []config.Hold{w.holdOver(ch.First, ch.End)}, watched })
	w.runBesideAnotherChannel(6)
}

func (w *world) expectGoneWithNoAlarm() {
	w.t.Helper()
	for _, region := range []string{"a", "b"} {
		w.expectAlarm(region, false)
		p := w.packagers[region+"1"]
		if deleted, _ := p.Deleted(w.t.Context(), w.ch, w.ch.First, w.ch.End); !reconcile.Range(w.ch.First, w.ch.End).Within(deleted) {
			w.t.Errorf("%s tells viewers that only %v is deleted", region, deleted)
		}
		if _, err := p.Rows(w.t.Context(), w.ch, w.spanAt(1), w.spanAt(2)); !errors.Is(err, reader.ErrExpired) {
			w.t.Errorf("%s would list it: %v", region, err)
		}
	}
}

func TestALateHoldListsNoSpanOfWhichOnlySomeTracksComeBack(t *testing.T) {
	t.Parallel()
	for _, watched := range [][]int{nil, {0}, {1}} {
		t.Run(fmt.Sprint("watched ", watched), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.holdTooLate(watched...)
				w.expectGoneWithNoAlarm()
				for _, wiped := range []string{"a", "b"} {
					w.stop(wiped + "1")
					w.must(os.RemoveAll(w.path(wiped, "")))
					w.start(wiped + "1")
					w.runBesideAnotherChannel(10)
					w.expectGoneWithNoAlarm()
				}
			})
		})
	}
}

func TestALateHoldListsNothingWhileTheStoresAreSilent(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.inject(func(_, op, _ string) error {
			if op == "find" && w.emptied.Load() {
				return errInjected
			}
			return nil
		})
		w.holdTooLate()
		w.inject(nil)
		w.runBesideAnotherChannel(6)
		w.expectGoneWithNoAlarm()
	})
}

func TestALateHoldListsNothingWhileAnotherRegionIsSilent(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.inject(func(region, _, _ string) error {
			if region == "b" && w.emptied.Load() {
				return errInjected
			}
			return nil
		})
		w.holdTooLate()
		w.inject(nil)
		w.runBesideAnotherChannel(6)
		w.expectGoneWithNoAlarm()
	})
}

func TestALateHoldKeepsASpanThatComesBackWholeAndReportsItsSecondLoss(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.holdTooLate(0, 1)
		for _, region := range []string{"a", "b"} {
			w.expectKept(region, w.ch.First, w.ch.End, true)
			w.expectAlarm(region, false)
		}
		w.restartWith(func(*config.Channel) {
			w.watched = nil
			for _, region := range []string{"a", "b"} {
				w.must(os.Remove(w.path(region, object.TrackKey(w.ch, 0, w.spanAt(1), w.spanAt(2)))))
				w.must(os.Remove(w.path(region, object.Indexes(w.ch).Key(w.spanAt(1)))))
			}
		})
		w.removeSpan("a", 2)
		w.run(4 * spanTime)
		w.expectKept("a", w.spanAt(2), w.ch.End, true)
		deleted, _ := w.packagers["a1"].Deleted(w.t.Context(), w.ch, w.ch.First, w.ch.End)
		_, err := w.packagers["a1"].Rows(w.t.Context(), w.ch, w.spanAt(1), w.spanAt(2))
		if len(deleted) > 0 || errors.Is(err, reader.ErrExpired) {
			w.t.Errorf("viewers are told that %v is deleted, and a playlist of the lost span gets %v", deleted, err)
		}
		w.expectAlarm("a", true)
		w.expectAlarm("b", true)
	})
}

func TestViewersAreNotToldThatAnExpiredSpanIsKeptWhileArchivesAreSlowOrSilent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(region string) error
		known bool
	}{
		"both are slow":     {func(string) error { time.Sleep(200 * time.Millisecond); return nil }, true},
		"the other is down": {func(region string) error { return map[string]error{"b": errInjected}[region] }, false},
		"its own is down":   {func(region string) error { return map[string]error{"a": errInjected}[region] }, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.expireThenHold(testRetention)
				w.inject(func(region, _, _ string) error { return c.fault(region) })
				ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Second)
				defer cancel()
				deleted, doubted := w.packagers["a1"].Deleted(ctx, w.ch, w.ch.First, w.ch.End)
				if reconcile.Range(w.ch.First, w.ch.End).Within(deleted) != c.known || reconcile.Range(w.ch.First, w.ch.End).Within(doubted) == c.known {
					w.t.Errorf("%v is deleted and %v doubted", deleted, doubted)
				}
			})
		})
	}
}

func TestAHeldSpanIsNotDoubtedInSlowArchives(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.expireThenHold(0)
		w.run(2 * spanTime)
		w.inject(func(_, _, _ string) error { time.Sleep(900 * time.Millisecond); return nil })
		ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Second)
		defer cancel()
		if deleted, doubted := w.packagers["a1"].Deleted(ctx, w.ch, w.ch.First, w.ch.End); len(deleted)+len(doubted) > 0 {
			w.t.Errorf("%v is deleted and %v doubted", deleted, doubted)
		}
	})
}

func TestAnEmptiedArchiveDoesNotTakeDeletedSpansForKeptWhileARegionIsDown(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		for _, name := range []string{"a", "b", "c"} {
			w.region(name).Archive.Retention = testRetention
		}
		w.endAfter(3)
		w.start("a1", "b1", "c1")
		w.runBesideAnotherChannel(20)
		w.stop("a1", "c1")
		w.must(os.RemoveAll(w.path("a", "")))
		w.region("a").Archive.Retention = 0
		p := w.start("a1")
		w.run(2 * spanTime)
		deleted, doubted := p.Deleted(w.t.Context(), w.ch, w.ch.First, w.ch.End)
		if len(deleted)+len(doubted) == 0 {
			w.t.Errorf("every span is taken for kept")
		}
	})
}

func TestANewArchiveTakesNoSpanForKeptThatTheOtherRegionHasDeleted(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.holdTooLate()
		w.stop("a1")
		w.must(os.RemoveAll(w.path("a", "")))
		p := w.start("a1")
		for range 60 {
			w.run(time.Second / 2)
			deleted, doubted := p.Deleted(w.t.Context(), w.ch, w.ch.First, w.ch.End)
			for n := w.ch.First; n < w.ch.End; n++ {
				if !deleted.Union(doubted).Overlaps(n, n+1) {
					w.t.Fatalf("slot %d is taken for kept", n)
				}
			}
		}
	})
}

func TestAnotherRegionsExpiryHidesNothingThatThisOneKeeps(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("b").Archive.Retention = testRetention
		w.endAfter(3)
		p := w.start("b1", "c1", "a1")
		w.runBesideAnotherChannel(20)
		w.packagers["c1"].silent.Store(true)
		w.must(os.Remove(w.path("a", object.TrackKey(w.ch, 0, w.spanAt(1), w.spanAt(2)))))
		for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
			w.inject(func(_, _, _ string) error { time.Sleep(delay); return nil })
			ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Second)
			deleted, doubted := p.Deleted(ctx, w.ch, w.ch.First, w.ch.End)
			if cancel(); len(deleted)+len(doubted) > 0 {
				w.t.Errorf("at %v a read, %v is deleted and %v doubted", delay, deleted, doubted)
			}
		}
	})
}

func TestAnEndedChannelThatThisRegionHasDoesNotWaitForOneThatHangs(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(3)
		p := w.start("b1", "a1")
		w.runBesideAnotherChannel(6)
		w.packagers["b1"].silent.Store(true)
		began := time.Now()
		deleted, doubted := p.Deleted(w.t.Context(), w.ch, w.ch.First, w.ch.End)
		if took := time.Since(began); len(deleted)+len(doubted) > 0 || took > 200*time.Millisecond {
			w.t.Errorf("after %v, %v is deleted and %v doubted", took, deleted, doubted)
		}
	})
}

func TestOnlyAnExpiredSpanIsDoubtedWhileNoArchiveAnswers(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func() error{
		"down": func() error { return errInjected },
		"hung": func() error { time.Sleep(time.Minute); return nil },
		"slow": func() error { time.Sleep(4 * time.Second); return nil },
	} {
		for retentionOfB, isDoubted := range map[time.Duration]bool{0: false, testRetention: true} {
			t.Run(fmt.Sprint(name, ", ", retentionOfB), func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.expireThenHold(retentionOfB)
					w.inject(func(_, _, _ string) error { return fault() })
					ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Second)
					defer cancel()
					deleted, doubted := w.packagers["a1"].Deleted(ctx, w.ch, w.ch.First, w.ch.End)
					if len(deleted) > 0 || len(doubted) > 0 != isDoubted || reconcile.Range(w.ch.First, w.ch.End).Within(doubted) != isDoubted {
						w.t.Errorf("%v is deleted and %v doubted", deleted, doubted)
					}
				})
			})
		}
	}
}

func TestASlowArchiveThatHasDeletedNothingIsNotDoubtedForAnothersExpiry(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("b").Archive.Retention = testRetention
		w.endAfter(20)
		p := w.start("b1", "a1")
		w.runBesideAnotherChannel(40)
		w.inject(func(_, _, _ string) error { time.Sleep(600 * time.Millisecond); return nil })
		ctx, cancel := context.WithTimeout(w.t.Context(), 2*time.Second)
		defer cancel()
		if deleted, doubted := p.Deleted(ctx, w.ch, w.ch.First, w.ch.End); len(deleted)+len(doubted) > 0 {
			w.t.Errorf("%v is deleted and %v doubted", deleted, doubted)
		}
	})
}
