package archive

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
)

const testRetention = 6 * spanTime

// expectRetained checks that a region holds its retention's worth, and no object from long before.
func (w *world) expectRetained(region string) audit.Report {
	w.t.Helper()
	r := w.verify(region, false)
	if age := time.Since(w.ch.Start(r.From)); age < testRetention || age > testRetention+6*spanTime || len(r.Findings) > 0 {
		w.t.Fatalf("%s goes back %s: %+v", region, age, r)
	}
	// Besides what was verified there are two digests of init segments.
	if files := w.files(region); int64(len(files)) != r.Objects+2 {
		w.t.Fatalf("%s has %d files for %d objects", region, len(files), r.Objects)
	}
	return r
}

func TestRetentionDeletesOldSpansAndRetriesAcrossARestart(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention = testRetention
		w.inject(func(_, op, key string) error {
			if op == "delete" && strings.Contains(key, "audio") {
				return errInjected
			}
			return nil
		})
		p := w.start("b1", "c1", "a1")
		w.run(50 * spanTime)
		if p.counts.failedDeletes.Load() == 0 || w.now()-w.below("a") > 3*testSpan {
			w.t.Fatal("deletes should have failed, and recording gone on")
		}
		w.stop("a1")
		w.inject(nil)
		p = w.start("a1")
		w.run(4 * spanTime)
		w.expectRetained("a")

		if r := w.verify("b", false); r.From != w.ch.First {
			w.t.Errorf("a region with no retention has deleted: %+v", r)
		}
		if _, err := p.Rows(w.t.Context(), w.ch, w.ch.First, w.ch.First+1); err != nil {
			w.t.Errorf("what another region keeps longer cannot be read: %v", err)
		}
	})
}

func TestNoRegionDeletesWhatOneThatKeepsLongerHasMissed(t *testing.T) {
	t.Parallel()
	for name, isArchived := range map[string]bool{"on air": false, "archived": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.region("b").Archive.Retention, w.region("c").Archive.Retention = testRetention, testRetention
				w.endAfter(4)
				if isArchived {
					w.recordAndArchive("b1", "c1")
				} else {
					w.start("b1", "c1")
					w.run(6 * spanTime)
				}
				w.locked(func() { w.lost = w.ch.End }) // the stores have freed it
				w.runBesideAnotherChannel(30)
				if status := w.packagers["b1"].Status(); status.KeptFor != "a" {
					t.Errorf("the region does not say why it keeps so much: %+v", status)
				}
				w.start("a1")
				w.runBesideAnotherChannel(int(15 * time.Minute / spanTime))
				w.expectWhole("a")
				w.expectKept("b", w.ch.First, w.spanAt(3), false)
				w.expectKept("c", w.ch.First, w.spanAt(3), false)
			})
		})
	}
}

func TestWhatEveryRegionHasDeletedIsExpiredAndANewRegionStartsAfterIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		addC := w.leaveOutC()
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, testRetention
		w.start("a1", "b1")
		w.run(20 * spanTime)
		oldest := w.expectRetained("a").From
		addC(0)
		p := w.start("c1")
		w.run(3 * spanTime)
		if r := w.verify("c", false); r.From > oldest+3*testSpan || w.now()-r.To > 3*testSpan || len(r.Findings) > 0 {
			w.t.Errorf("the others start at slot %d, and the new region has %+v", oldest, r)
		}
		if _, err := p.Segment(w.t.Context(), w.ch, 0, w.ch.First); !errors.Is(err, reader.ErrExpired) {
			w.t.Errorf("an expired slot gave %v", err)
		}
		if _, err := p.Segment(w.t.Context(), w.ch, 0, w.now()); !errors.Is(err, reader.ErrNotArchived) {
			w.t.Errorf("a live slot gave %v", err)
		}
	})
}

func TestARegionDoesNotCopyWhatItsRetentionWouldDelete(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("c").Archive.Retention = testRetention
		w.start("a1", "b1", "c1")
		w.run(3 * spanTime)
		w.stop("c1")
		w.run(50 * spanTime)
		p := w.start("c1")
		w.run(5 * spanTime)
		if w.expectRetained("c"); p.counts.written.Objects.Load() > 15*3 {
			w.t.Errorf("it wrote %d objects", p.counts.written.Objects.Load())
		}
	})
}

func TestAClockThatJumpsAheadDeletesNothingEarly(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.region("a").Archive.Retention = testRetention
		w.endAfter(4)
		w.start("a1")
		w.run(100 * spanTime) // no channel bears the clock out
		w.expectWhole("a")
	})
}

func TestAnEndedChannelLosesItsMediaAndIsNotRecordedAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.region("a").Archive.Retention = testRetention
		w.endAfter(4)
		p := w.start("a1")
		w.run(20 * spanTime)
		p.NoteDecided(time.Now()) // as a channel that runs on would
		w.run(4 * spanTime)
		w.stop("a1")
		w.start("a1")
		w.run(4 * spanTime)
		last := object.Indexes(w.ch).Key(object.SpanStart(w.ch, testSpan, w.ch.End-1))
		for key := range w.files("a") {
			if strings.HasSuffix(key, ".m4s") || strings.HasSuffix(key, ".idx") && key != last {
				w.t.Errorf("%s is left", key)
			}
		}
	})
}

func TestAShorterRetentionWaitsADayOrForAnOperator(t *testing.T) {
	t.Parallel()
	for _, confirms := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.onlyRegions(1)
			w.endAfter(12)
			w.region("a").Archive.Retention = 720 * time.Hour
			w.start("a1")
			w.run(15 * spanTime)
			w.change(func() { w.region("a").Archive.Retention = testRetention })
			w.run(3 * spanTime)
			w.stop("a1")
			p := w.start("a1") // which never saw the old value
			w.run(3 * spanTime)
			p.NoteDecided(time.Now())
			w.run(3 * spanTime)
			if w.expectWhole("a"); p.Status().Retention.Pending != testRetention || p.KeptFrom(w.ch) != w.ch.First {
				w.t.Fatalf("%+v", p.Status())
			}
			if w.stop("a1"); confirms {
				w.confirm("a", "")
			} else {
				w.run(catalog.Notice)
			}
			p = w.start("a1")
			p.NoteDecided(time.Now())
			if w.run(3 * spanTime); w.verify("a", false).From == w.ch.First {
				w.t.Errorf("nothing was deleted: %+v", p.Status())
			}
		})
	}
}

func TestWithoutTheLogNothingIsDeleted(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention = testRetention
		w.log.down.Store(true)
		w.start("a1")
		if w.run(20 * spanTime); !w.hasOldSpan("a") || !w.packagers["a1"].Status().ExpiryWaits {
			w.t.Fatalf("it has deleted, or does not say why not: %+v", w.packagers["a1"].Status())
		}
		w.log.down.Store(false)
		w.run(2 * spanTime)
		w.expectRetained("a")
	})
}

func TestRetentionDeletesObjectsThatHaveNoIndex(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention = testRetention
		w.start("a1")
		w.run(4 * spanTime)
		stray := map[string]string{w.trackKey(1, 1): w.files("a")[w.trackKey(1, 1)]}
		w.run(10 * spanTime)
		w.restore("a", stray)
		w.run(3 * spanTime)
		w.expectRetained("a")
	})
}

func TestRetentionMakesRoomOnADiskThatTakesNotEvenItsMark(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.region("a").Archive.Retention = testRetention
		w.start("a1")
		w.run(5 * spanTime)
		full := true
		w.inject(func(_, op, _ string) (err error) {
			w.locked(func() {
				if full = full && op != "delete"; full && op == "put" {
					err = syscall.ENOSPC
				}
			})
			return err
		})
		for range 12 {
			w.packagers["a1"].NoteDecided(time.Now()) // as the stores' decisions do
			w.run(spanTime)
		}
		if w.now()-w.below("a") > 3*testSpan {
			w.t.Errorf("it is %d slots behind", w.now()-w.below("a"))
		}
	})
}

func TestAnEndedChannelsLastSpanStaysDeletedThoughTheStoresHaveIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.keep, w.region("a").Archive.Retention = true, testRetention
		w.endAfter(2)
		p := w.start("a1")
		w.run(5 * spanTime)
		backup := w.files("a")
		expectNoMedia := func(after time.Duration) {
			w.run(after)
			for key := range w.files("a") {
				if strings.HasSuffix(key, ".m4s") {
					w.t.Fatalf("%s is there", key)
				}
			}
		}
		w.run(testRetention)
		p.NoteDecided(time.Now())
		expectNoMedia(12 * spanTime)
		w.restore("a", backup)
		expectNoMedia(time.Hour + spanTime)
	})
}

func TestAPackagerWithNothingOnAirTakesTheTimeFromTheLog(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(2)
		w.keep, w.region("a").Archive.Retention, w.region("b").Archive.Retention = true, testRetention, testRetention
		w.endAfter(2)
		w.start("a1")
		w.run(16 * spanTime)
		if r := w.verify("a", false); r.From != w.ch.First {
			w.t.Fatalf("with only its clock to go by: %+v", r)
		}
		w.start("b1").NoteDecided(time.Now()) // of a channel that a1 does not follow
		w.run(3 * spanTime)
		w.expectKept("a", w.ch.First, w.span(1), false)
	})
}

func TestANewArchiveIsHealthyOnAChannelThatHasExpiredEverywhere(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		addC := w.leaveOutC()
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, testRetention
		w.endAfter(4)
		w.start("a1", "b1")
		w.run(14 * spanTime)
		w.packagers["a1"].NoteDecided(time.Now())
		w.packagers["b1"].NoteDecided(time.Now())
		w.run(3 * spanTime)
		addC(0)
		p := w.start("c1")
		w.run(12 * spanTime)
		if s := p.Status(); s.Failing+s.Filling+s.Holed > 0 || w.below("c") != w.ch.End || w.verify("c", false).Broken() > 0 {
			w.t.Errorf("%+v, %+v", s, w.verify("c", false))
		}
		if _, err := p.Segment(w.t.Context(), w.ch, 0, w.firstMedia(0, w.ch.First)); !errors.Is(err, reader.ErrExpired) {
			w.t.Errorf("its first segment gave %v", err)
		}
	})
}

func TestDeletingStopsAtTheNextSpanOnceThePackagerHearsOfASuspension(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(2)
		w.gap = func(int, timeline.Slot) bool { return false }
		w.region("a").Archive.Retention = testRetention
		w.endAfter(3)
		w.log.noBarriers.Store(true)
		p := w.start("b1", "a1")
		w.run(20 * spanTime)
		p.NoteDecided(time.Now()) // another channel is on air
		w.run(2 * spanTime)
		w.expectKept("a", w.ch.First, w.ch.End, true)

		for span := range int64(4) {
			w.inject(func(_, op, key string) error {
				if op == "delete" && strings.Contains(key, "/tracks/") {
					w.log.commit(catalog.Command{Suspend: &catalog.Suspend{On: true}})
				}
				return nil
			})
			w.log.noBarriers.Store(false)
			w.log.commit(catalog.Command{Suspend: &catalog.Suspend{}})
			w.run(2 * spanTime)
			w.expectKept("a", w.ch.First, w.spanAt(span+1), false)
			w.expectKept("a", w.spanAt(span+1), w.ch.End, true)
		}
		if failed := p.counts.failedDeletes.Load(); failed > 0 {
			w.t.Errorf("%d deletes count as failed", failed)
		}
	})
}
