package archive

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/mtls"
)

// lateBook is the stores' late copies, each with the archives that have reported it. It is freed once two have, and then forgotten.
type lateBook struct {
	copies   []wire.LateCopy
	reported map[wire.LateCopy][]uint64
	needless []wire.LateCopy
	archived bool // its channel is
	garbled  bool // stores serve other bytes
}

func (b *lateBook) dueTo(archive uint64, after *wire.LateCopy) (due []wire.LateCopy) {
	for _, c := range b.copies {
		if by := b.reported[c]; len(by) < 2 && !slices.Contains(b.needless, c) && !slices.Contains(by, archive) && (after == nil || c.Slot > after.Slot) {
			due = append(due, c)
		}
	}
	return due[:min(len(due), 2)]
}

// serveLate answers for a store, if the request is about late copies.
func (w *world) serveLate(answer http.ResponseWriter, req *http.Request) (served bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	book, url := &w.late, req.URL.Path
	switch {
	case url == wire.LatePath:
		archive, _ := strconv.ParseUint(req.FormValue("archive"), 10, 64)
		mtls.Reply(answer, []wire.LateChannel{{Name: w.ch.Name, Unasked: book.archived}}[:min(len(book.dueTo(archive, nil)), 1)])
		return true
	case strings.HasPrefix(url, wire.LatePath) && req.Method == http.MethodPost:
		var report wire.LateReport
		_ = json.NewDecoder(req.Body).Decode(&report)
		for _, c := range slices.Concat(report.Has, report.Unwanted) {
			book.reported[c] = append(book.reported[c], report.Archive)
		}
		book.needless = append(book.needless, report.Needless...)
		mtls.Reply(answer, book.dueTo(report.Archive, report.After))
		return true
	}
	for _, c := range book.copies {
		switch {
		case req.Header.Get("Lockstep-Priority") != "refill" || len(book.reported[c]) >= 2:
		case req.FormValue("digest") == c.Digest.String() && book.garbled:
			_, _ = answer.Write(slices.Concat(w.initBytes(0, c.Slot), segmentBytes(0, c.Slot+3)))
			return true
		case req.FormValue("digest") == c.Digest.String():
			_, _ = answer.Write(slices.Concat(w.initBytes(0, c.Slot), segmentBytes(0, c.Slot)))
			return true
		}
	}
	return false
}

// withLateCopies gives the channel eight spans, each with a gap in its first slot, and runs it to its end. It returns those slots.
func (w *world) withLateCopies(packagers ...string) (slots []timeline.Slot) {
	w.addStores(3)
	w.endAfter(8)
	for n := range int64(7) {
		slots = append(slots, w.spanAt(n+1))
	}
	w.gap = func(_ int, n timeline.Slot) bool { return slices.Contains(slots, n) }
	w.late.reported = map[wire.LateCopy][]uint64{}
	w.start(packagers...)
	w.run(10 * spanTime)
	return slots
}

func (w *world) offerOf(n timeline.Slot) wire.LateCopy {
	return wire.LateCopy{Slot: n, Value: w.value(0, n), Maker: 1, Unsure: w.late.archived}
}

func (w *world) lateKey(n timeline.Slot) string { return late.NameOf(w.offerOf(n)).Key(w.ch) }

func (w *world) offerLate(slots ...timeline.Slot) {
	w.locked(func() {
		for _, n := range slots {
			w.late.copies = append(w.late.copies, w.offerOf(n))
		}
	})
}

func (w *world) lateReports() (count int) {
	w.locked(func() {
		for _, by := range w.late.reported {
			count += len(by)
		}
	})
	return count
}

// expectLate checks that a region has whole late copies of just these slots, and that verify agrees.
func (w *world) expectLate(region string, want ...timeline.Slot) {
	w.t.Helper()
	var got []timeline.Slot
	own := blob.NewFolder(w.region(region).Archive.Dir)
	w.must(late.Each(w.t.Context(), own, w.ch, 0, config.Forever, func(name late.Name) error {
		c, err := late.Read(w.t.Context(), own, w.ch, name)
		if err == nil && c.Value != w.value(0, name.Slot) {
			err = fmt.Errorf("slot %d has another copy", name.Slot)
		}
		got = append(got, name.Slot)
		return err
	}))
	if r := w.verify(region, false); !slices.Equal(got, want) || r.Late != int64(len(want)) || len(r.Findings) > 0 {
		w.t.Fatalf("%s has late copies of %v; want %v. Verify says %+v", region, got, want, r)
	}
}

func TestLateCopiesReachEveryRegionAndAreReportedOnlyOnceWhole(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		slots := w.withLateCopies("a1", "b1")
		w.locked(func() { w.late.garbled = true })
		w.offerLate(slots...)
		w.run(spanTime)
		w.inject(func(_, op, key string) error {
			if op == "put" && strings.Contains(key, "/late/") {
				return errInjected
			}
			return nil
		})
		w.locked(func() { w.late.garbled = false })
		w.run(spanTime)
		if w.lateReports() != 0 {
			t.Fatal("an archive reports a late copy that it lacks")
		}
		w.inject(nil)
		w.run(spanTime)
		if w.lateReports() != 2*len(slots) {
			t.Fatalf("%d are reported", w.lateReports())
		}

		// The stores have freed them. One region was away, and another loses its disk.
		w.start("c1")
		w.must(os.RemoveAll(w.region("a").Archive.Dir))
		w.run(8 * spanTime)
		for _, region := range []string{"a", "b", "c"} {
			w.expectLate(region, slots...)
		}
	})
}

func TestVerifyAndRepairKnowLateCopies(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		slots := w.withLateCopies("a1", "b1")
		w.offerLate(slots...)
		w.run(spanTime)
		w.stop("a1")
		file := func(i int) string { return w.path("a", w.lateKey(slots[i])) }
		w.must(os.Remove(file(0)))
		w.must(os.Truncate(file(1), 150))
		w.must(os.Rename(file(2), file(3)))
		if r := w.verify("a", false); len(r.Findings) != 4 {
			t.Fatalf("verify finds %+v", r.Findings)
		}
		if r := w.verify("a", true); r.Broken() != 0 {
			t.Fatalf("repair leaves %+v", r.Findings)
		}
		w.expectLate("a", slots...)

		other := late.Copy{Name: late.Name{Slot: slots[0]}, Value: w.value(1, slots[0]), Init: w.initBytes(1, slots[0]), Segment: segmentBytes(1, slots[0])}
		w.must(os.WriteFile(file(0), other.Encode(w.ch), 0o600))
		if r := w.verify("a", false); len(r.Findings) != 1 || !strings.Contains(r.Findings[0].Problem, "that its name says") {
			t.Errorf("with a copy that differs, verify finds %+v", r.Findings)
		}
	})
}

func TestRetentionDeletesTheLateCopiesThatAreNotHeld(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(2)
		w.region("a").Archive.Retention = 20 * spanTime
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(3)+1, w.spanAt(3)+2)}
		slots := w.withLateCopies("a1", "b1")
		w.offerLate(slots...)
		w.run(spanTime)
		w.expectLate("a", slots...)
		w.inject(func(_, op, key string) error {
			if op == "delete" && key == w.lateKey(w.spanAt(3)) {
				t.Error("the late copy that is held is deleted")
			}
			return nil
		})
		for range 2 * spansPerLateComparison { // which must not bring them back
			w.packagers["a1"].NoteDecided(w.ch.Start(w.ch.SlotAt(timeline.Now().Wall)))
			w.run(spanTime)
		}
		w.expectLate("a", w.spanAt(3))
		w.expectLate("b", slots...)
	})
}

func TestATakedownErasesLateCopiesAndNothingBringsThemBack(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		slots := w.withLateCopies("a1", "b1")
		w.offerLate(slots[0], slots[1], slots[3])
		w.run(spanTime)
		takedown := config.Takedown{Channel: w.ch.Name, From: slots[1], To: slots[3]}
		w.packagers["a1"].config.TakeDown(takedown)
		w.run(spanTime)
		w.expectLate("a", slots[0], slots[3])

		// The stores and the other region have not heard, and still offer them.
		w.offerLate(slots[2])
		w.run(2 * spansPerLateComparison * spanTime)
		w.expectLate("a", slots[0], slots[3])
		w.stop("b1")
		if r := w.verify("b", true); !slices.ContainsFunc(r.Findings, func(f audit.Finding) bool { return strings.Contains(f.Key, "/late/") }) {
			t.Errorf("verify finds %+v", r.Findings)
		}
		w.expectLate("b", slots[0], slots[3])
	})
}

func TestALateCopyThatEveryRegionHasLostIsReportedUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		slots := w.withLateCopies("a1", "b1")
		w.offerLate(slots[:2]...)
		w.run(spanTime)
		w.must(os.RemoveAll(w.path("a", object.LateCopies.Dir(w.ch))))
		w.must(os.Remove(w.path("b", w.lateKey(slots[0]))))
		w.run((spansPerLateComparison + 1) * spanTime)
		w.expectAlarm("a", true)

		_, err := w.abandon("a", slots[1])
		w.must(err)
		w.run(spanTime)
		w.expectAlarm("a", false)
		w.expectLate("a", slots[1])
	})
}

func TestALateCopyThatAnEarlierReleaseArchivedIsKeptAndCopiedBesideANewOne(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		n := w.withLateCopies("a1", "b1")[0]
		voted := late.Copy{Name: late.Name{Slot: n}, Value: w.value(0, n), Init: w.initBytes(0, n), Segment: segmentBytes(0, n)}
		w.must(blob.Write(w.t.Context(), blob.NewFolder(w.region("a").Archive.Dir).Put, voted.Key(w.ch), voted.Encode(w.ch)))
		w.offerLate(n)
		w.run((spansPerLateComparison + 1) * spanTime)
		w.expectLate("a", n, n)
		w.expectLate("b", n, n)
	})
}

func TestLateCopiesThatComeADayAfterArchivingReachEveryRegionUnlessNeedless(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		slots := w.withLateCopies("a1", "a2", "b1", "b2", "c1", "c2")
		w.archive(w.ch)
		w.change(func() { w.cluster.Channels = nil })
		w.stop("a1", "a2", "b1", "b2", "c1", "c2")
		w.run(24 * time.Hour)
		w.start("a1", "a2", "b1", "b2", "c1", "c2")
		w.run(spanTime)
		for _, p := range w.packagers {
			p.config.TakeDown(config.Takedown{Channel: w.ch.Name, From: slots[1], To: slots[1] + 1})
		}
		w.locked(func() { w.late.archived = true })
		w.offerLate(slots[0], slots[0]+1, slots[1]) // the second is no gap
		w.run(3 * time.Minute)
		for _, region := range []string{"a", "b", "c"} {
			w.expectLate(region, slots[0])
		}
		w.locked(func() {
			if due := w.late.dueTo(0, nil); len(due) > 0 {
				t.Errorf("the store is left with %v", due)
			}
		})
	})
}

func TestALateCopyStaysUntilTheRegionThatKeepsItLongerHasIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("b").Archive.Retention, w.region("c").Archive.Retention = 20*spanTime, 20*spanTime
		n := w.withLateCopies("a1", "b1", "c1")[0]
		w.inject(func(region, op, key string) error {
			return map[bool]error{true: errInjected}[region == "a" && op == "put" && strings.Contains(key, "/late/")]
		})
		w.offerLate(n)
		w.runBesideAnotherChannel(2 * spansPerLateComparison)
		w.inject(nil)
		w.runBesideAnotherChannel(spansPerLateComparison + 8)
		w.expectLate("a", n)
		w.expectLate("b")
	})
}

func TestALateCopyThatCannotBeWrittenShowsInStatus(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.inject(func(_, op, key string) error {
			if op == "put" && strings.Contains(key, "/late/") {
				return errInjected
			}
			return nil
		})
		w.offerLate(w.withLateCopies("a1", "b1")...)
		w.run(2 * spanTime)
		status := w.packagers["a1"].Status()
		if status.Failing != 1 {
			t.Errorf("while writes fail, its status is %+v", status)
		}
		w.inject(nil)
		w.run(2 * spanTime)
		status = w.packagers["a1"].Status()
		if status.Failing != 0 {
			t.Errorf("afterwards its status is %+v", status)
		}
	})
}

func TestALongerRetentionCopiesLateCopiesBeforeTheRegionHasCaughtUp(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("a").Archive.Retention = 3 * spanTime
		n := w.withLateCopies("a1", "b1")[0]
		w.offerLate(n)
		w.run(spanTime)
		w.expectLate("a")
		w.inject(func(_, op, key string) error {
			return map[bool]error{true: errInjected}[op == "put" && strings.Contains(key, "/late/")]
		})
		w.change(func() { w.region("a").Archive.Retention = 0 })
		w.run(5 * spanTime)
		if a := w.log.Catalog().Regions["a"]; a.CaughtUp >= a.Behind || w.packagers["a1"].Status().Filling == 0 {
			t.Errorf("it passes for having caught up without the late copy: %+v", a)
		}
		w.inject(nil)
		w.run(4 * spanTime)
		w.expectLate("a", n)
		if a := w.log.Catalog().Regions["a"]; a.CaughtUp < a.Behind {
			t.Errorf("it has not caught up: %+v", a)
		}
	})
}
