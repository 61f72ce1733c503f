package archive

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/mtls"
)

// lateBook is the stores' late copies, each with the archives that have reported it. It is freed once two have, and then forgotten.
type lateBook struct {
	copies   []wire.LateCopy
	reported map[wire.LateCopy][]uint64
	garbled  bool // stores serve other bytes
}

func (b *lateBook) dueTo(archive uint64, after *wire.LateCopy) (due []wire.LateCopy) {
	for _, c := range b.copies {
		if by := b.reported[c]; len(by) < 2 && !slices.Contains(by, archive) && (after == nil || c.Slot > after.Slot) {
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
		mtls.Reply(answer, []string{w.ch.Name}[:min(len(book.dueTo(archive, nil)), 1)])
		return true
	case strings.HasPrefix(url, wire.LatePath):
		var report wire.LateReport
		_ = json.NewDecoder(req.Body).Decode(&report)
		for _, c := range report.Has {
			book.reported[c] = append(book.reported[c], report.Archive)
		}
		mtls.Reply(answer, book.dueTo(report.Archive, report.After))
		return true
	}
	for _, c := range book.copies {
		switch {
		case req.Header.Get("Lockstep-Priority") != "refill" || len(book.reported[c]) >= 2:
		case req.FormValue("digest") == c.Digest.String() && book.garbled:
			_, _ = answer.Write(segmentBytes(0, c.Slot+3))
			return true
		case req.FormValue("digest") == c.Digest.String():
			_, _ = answer.Write(segmentBytes(0, c.Slot))
			return true
		case path.Base(url) == outcome.InitFile(c.Init):
			_, _ = answer.Write(w.initBytes(0, c.Slot))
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

func (w *world) chooseLate(slots ...timeline.Slot) {
	w.locked(func() {
		for _, n := range slots {
			w.late.copies = append(w.late.copies, wire.LateCopy{Slot: n, Value: w.value(0, n)})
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
	inWorld(t, func(w *world) {
		slots := w.withLateCopies("a1", "b1")
		w.locked(func() { w.late.garbled = true })
		w.chooseLate(slots...)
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
	inWorld(t, func(w *world) {
		slots := w.withLateCopies("a1", "b1")
		w.chooseLate(slots...)
		w.run(spanTime)
		w.stop("a1")
		file := func(i int) string { return w.path("a", late.Name{Slot: slots[i]}.Key(w.ch)) }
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
		if r := w.verify("a", false); len(r.Findings) != 1 || !strings.Contains(r.Findings[0].Problem, "region b has another") {
			t.Errorf("with a copy that differs, verify finds %+v", r.Findings)
		}
	})
}

func TestRetentionDeletesTheLateCopiesThatAreNotHeld(t *testing.T) {
	inWorld(t, func(w *world) {
		w.onlyRegions(2)
		w.region("a").Archive.Retention = 20 * spanTime
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(3)+1, w.spanAt(3)+2)}
		slots := w.withLateCopies("a1", "b1")
		w.chooseLate(slots...)
		w.run(spanTime)
		w.expectLate("a", slots...)
		w.inject(func(_, op, key string) error {
			if op == "delete" && key == (late.Name{Slot: w.spanAt(3)}).Key(w.ch) {
				t.Error("the late copy that is held is deleted")
			}
			return nil
		})
		for range 2 * spansPerLateComparison { // which must not bring them back
			w.packagers["a1"].Witness(w.ch.Start(w.ch.SlotAt(timeline.Now().Wall)))
			w.run(spanTime)
		}
		w.expectLate("a", w.spanAt(3))
		w.expectLate("b", slots...)
	})
}

func TestATakedownErasesLateCopiesAndNothingBringsThemBack(t *testing.T) {
	inWorld(t, func(w *world) {
		slots := w.withLateCopies("a1", "b1")
		w.chooseLate(slots[0], slots[1], slots[3])
		w.run(spanTime)
		takedown := config.Takedown{Channel: w.ch.Name, From: slots[1], To: slots[3]}
		w.packagers["a1"].config.TakeDown(takedown)
		w.run(spanTime)
		w.expectLate("a", slots[0], slots[3])

		// The stores and the other region have not heard, and still offer them.
		w.chooseLate(slots[2])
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
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		slots := w.withLateCopies("a1", "b1")
		w.chooseLate(slots[:2]...)
		w.run(spanTime)
		w.must(os.RemoveAll(w.path("a", object.LateCopies.Dir(w.ch))))
		w.must(os.Remove(w.path("b", late.Name{Slot: slots[0]}.Key(w.ch))))
		w.run((spansPerLateComparison + 1) * spanTime)
		w.expectAlarm("a", true)

		_, err := w.abandon("a", slots[1])
		w.must(err)
		w.run(spanTime)
		w.expectAlarm("a", false)
		w.expectLate("a", slots[1])
	})
}

func TestACopyThatNobodyVotedForNeverReplacesOneThatIsArchived(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withLateCopies("a1", "b1")[0]
		w.chooseLate(n)
		w.run(spanTime)
		w.must(os.Remove(w.path("b", late.Name{Slot: n}.Key(w.ch))))
		w.locked(func() { w.late.copies = []wire.LateCopy{{Slot: n, Value: w.value(0, n+1), Unvoted: true}} })
		w.run(spanTime)
		w.expectLate("a", n)
		w.expectLate("b", n)
		if w.lateReports() != 4 {
			t.Errorf("%d are reported", w.lateReports())
		}
	})
}

func TestARegionThatArchivedAnUnvotedCopyComesToHaveTheVotersOne(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withLateCopies("a1", "b1")[0]
		unvoted := late.Copy{Name: late.Name{Slot: n}, Value: w.value(1, n), Init: w.initBytes(1, n), Segment: segmentBytes(1, n)}
		w.must(blob.Write(w.t.Context(), blob.NewFolder(w.region("a").Archive.Dir).Put, unvoted.Key(w.ch), unvoted.Encode(w.ch)))
		w.chooseLate(n)
		w.run(spanTime)
		w.expectLate("a", n)
		w.expectLate("b", n)
		if w.lateReports() != 2 {
			t.Errorf("%d archives let the stores free it", w.lateReports())
		}
	})
}

func TestALateCopyThatCannotBeWrittenShowsInStatus(t *testing.T) {
	inWorld(t, func(w *world) {
		w.inject(func(_, op, key string) error {
			if op == "put" && strings.Contains(key, "/late/") {
				return errInjected
			}
			return nil
		})
		w.chooseLate(w.withLateCopies("a1", "b1")...)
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
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("a").Archive.Retention = 3 * spanTime
		n := w.withLateCopies("a1", "b1")[0]
		w.chooseLate(n)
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

func TestRegionsThatHaveArchivedDifferentLateCopiesComeToHaveTheSame(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		n := w.withLateCopies("a1", "b1")[0]
		for i, region := range []string{"a", "b"} {
			unvoted := late.Copy{Name: late.Name{Slot: n}, Value: w.value(i, n), Init: w.initBytes(i, n), Segment: segmentBytes(i, n)}
			w.must(blob.Write(w.t.Context(), blob.NewFolder(w.region(region).Archive.Dir).Put, unvoted.Key(w.ch), unvoted.Encode(w.ch)))
		}
		w.run((2*spansPerLateComparison + 2) * spanTime)
		w.expectWhole("a", "b")
	})
}
