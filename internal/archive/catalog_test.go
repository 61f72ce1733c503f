package archive

// These tests run the catalog's worker on real folders: beside the packagers, which still go by their archives' notes, and in their place.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// book is a catalog that follows the world's cluster file and clock. It is the workers' log.
type book struct {
	catalog.State
	w       *world
	workers []*worker.Worker
	down    bool
	lines   strings.Builder
}

func (b *book) Sync(context.Context) error {
	if b.down {
		return errInjected
	}
	return nil
}

func (b *book) commit(commands ...catalog.Command) {
	b.w.t.Helper()
	for _, c := range commands {
		b.w.must(b.Apply(c, time.Now()))
	}
}

func (w *world) newBook() *book {
	b := &book{w: w}
	b.commit(b.Follow(w.cluster)...)
	return b
}

func (w *world) importBook() *book {
	w.t.Helper()
	regions := map[string]upgrade.Region{}
	for _, region := range w.cluster.Regions {
		regions[region.Name] = upgrade.Region{Archive: blob.NewFolder(region.Archive.Dir)}
	}
	commands, err := upgrade.Import(w.t.Context(), w.cluster, regions, time.Now())
	w.must(err)
	b := &book{w: w}
	b.commit(commands...)
	return b
}

func (w *world) grid() reconcile.Grid { return reconcile.Grid{Channel: w.ch, Span: testSpan} }

// addWorker starts a worker on a region's folder. With onlyLooks it can change nothing there.
func (b *book) addWorker(region string, onlyLooks bool) *worker.Worker {
	w := b.w
	p := &packager{w: w, name: region + "3", region: region}
	store := faulty{blob.NewFolder(w.region(region).Archive.Dir), p}
	id := config.NameID(region)
	if claim, err := ownership.Read(w.t.Context(), store); err == nil {
		id = uint64(claim.ID)
	}
	b.commit(catalog.Command{Claim: &catalog.Claim{Region: region, Archive: id}})
	var archive worker.Archive = &spans.Archive{Repairer: repair.Repairer{Writer: &record.Writer{
		Store: store, Own: &reader.Reader{Reader: store, Region: thisRegion}, Span: testSpan, Live: stores{p}, Pace: record.NewPace(), Stats: new(record.Stats),
		Others: func() reader.Set { return reader.Others(w.cluster, region, p.name, w) }, Takedowns: func() config.Takedowns { return w.decided },
	}}}
	if onlyLooks {
		archive = onlooker{archive}
	}
	b.workers = append(b.workers, &worker.Worker{
		Region: region, ArchiveID: id, Archive: archive, Log: b, Logger: slog.New(slog.NewTextHandler(&b.lines, nil)), DryRun: onlyLooks,
	})
	return b.workers[len(b.workers)-1]
}

type onlooker struct{ worker.Archive }

func (onlooker) Ensure(_ context.Context, _ reconcile.Grid, from timeline.Slot) (timeline.Slot, error) {
	return from, worker.ErrUnsettled
}

// run follows the file and the clock for some spans, and gives the workers their turns.
func (b *book) run(count int) {
	for range count {
		b.w.run(spanTime)
		if now := catalog.At(time.Now()); !b.down && !b.Suspended {
			b.commit(append(b.Follow(b.w.cluster), catalog.Command{Advance: &catalog.Advance{Mark: now, Latest: now}})...)
		}
		for _, each := range b.workers {
			each.Rescan()
			for more := true; more; {
				live := worker.Live{Grid: b.w.grid(), Decided: b.w.now(), Stored: b.w.lowWatermark(), Takedowns: b.w.decided}
				more, _ = each.Turn(b.w.t.Context(), live) // the tests look at what came of it
			}
		}
	}
}

// plan returns what the catalog says of a region's folder as it is.
func (b *book) plan(region string) (reconcile.Plan, worker.Page) {
	w := b.w
	own := &reader.Reader{Reader: blob.NewFolder(w.region(region).Archive.Dir)}
	page, err := spans.List(w.t.Context(), own, w.grid(), w.ch.First)
	w.must(err)
	claim, _ := ownership.Read(w.t.Context(), own)
	listed := reconcile.Range(w.ch.First, page.To)
	return reconcile.Compare(reconcile.Situation{
		Grid: w.grid(), Terms: b.Terms(w.ch.Name), Region: region, Archive: uint64(claim.ID), Decided: w.now() - 2*testSpan, Stored: w.now(),
		Listing: reconcile.Listing{Listed: listed, Present: page.Present, Whole: page.Whole, Nowhere: listed.Intersect(w.grid().Below(w.now() - 2*testSpan)).Minus(page.Whole)},
	}), page
}

// expectAgreement sees that the packagers have deleted nothing that the catalog says is owed, and have left nothing that it
// would delete but the last few spans, which they come to in their own time.
func (b *book) expectAgreement(regions ...string) {
	b.w.t.Helper()
	for _, region := range regions {
		plan, _ := b.plan(region)
		duty, _ := b.Terms(b.w.ch.Name).Of(region)
		recent := b.w.grid().Touching(catalog.Range(b.Mark.Add(-duty.Keeps).Add(-4*spanTime), catalog.Never))
		if len(plan.Lost) > 0 || !plan.Delete.Within(recent) {
			b.w.t.Fatalf("at slot %d the catalog misses %v in %s, and would delete %v", b.w.now(), plan.Lost, region, plan.Delete)
		}
	}
}

func TestTheCatalogDecidesAsThePackagersDo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, 3*testRetention
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(2)+1, w.spanAt(4)-1)}
		w.start("a1", "b1", "c1")
		b := w.newBook()
		b.run(2)
		for _, region := range []string{"a", "b", "c"} {
			b.addWorker(region, true)
		}
		confirm := func() {
			w.confirmRetention("a", "b", "c")
			for _, region := range []string{"a", "b", "c"} {
				b.commit(catalog.Command{Confirm: &catalog.Confirm{Region: region, Serial: b.Serial}})
			}
		}
		for _, change := range []func(){
			func() {},
			func() { w.change(func() { w.region("b").Archive.Retention = testRetention }) },
			func() {
				w.restartWith(func(ch *config.Channel) { ch.Holds = []config.Hold{w.holdOver(w.spanAt(30), w.spanAt(32))} })
			},
			confirm,
			func() { w.change(func() { w.region("a").Archive.Retention = 2 * testRetention }) },
			func() { w.restartWith(func(ch *config.Channel) { ch.ArchiveRetention = testRetention }) },
			confirm,
		} {
			change()
			b.commit(b.Follow(w.cluster)...)
			b.run(16)
			b.expectAgreement("a", "b", "c")
		}
		if !strings.Contains(b.lines.String(), "the catalog would delete") || strings.Contains(b.lines.String(), "deleted recordings") {
			w.t.Errorf("the dry run logged:\n%s", &b.lines)
		}
	})
}

func TestAnImportKeepsTheLongestRetentionAndEveryHold(t *testing.T) {
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention, w.region("b").Archive.Retention, w.region("c").Archive.Retention = testRetention, 3*testRetention, testRetention
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(2), w.spanAt(4))}
		w.start("a1", "b1", "c1")
		w.run(30 * spanTime)
		w.restartWith(func(ch *config.Channel) { ch.Holds = nil })
		w.change(func() { w.region("b").Archive.Retention, w.region("c").Archive.Retention = testRetention, 0 })
		w.run(3 * spanTime)
		w.stop("a1", "b1", "c1")
		w.must(os.Remove(w.path("a", ownership.Dir+"/terms.json"))) // the other regions have noted it

		b := w.importBook()
		if plan, _ := b.plan("a"); len(plan.Delete) > 0 {
			w.t.Errorf("before it is confirmed, it would delete %v", plan.Delete)
		}
		b.commit(catalog.Command{Suspend: &catalog.Suspend{}})
		b.expectAgreement("a", "b", "c")
		for region, keeps := range map[string]time.Duration{"a": testRetention, "b": 3 * testRetention, "c": catalog.Forever} {
			duty, _ := b.Terms(w.ch.Name).Of(region)
			if held := reconcile.Range(w.spanAt(2), w.spanAt(4)); duty.Keeps != keeps || !held.Within(w.grid().Touching(duty.Owed)) {
				w.t.Errorf("%s keeps %s, and owes %v", region, duty.Keeps, w.grid().Touching(duty.Owed))
			}
		}
		w.removeSpan("b", 2)
		if plan, _ := b.plan("b"); len(plan.Lost) == 0 {
			w.t.Error("the loss of a held span passes for expiry")
		}
		later := catalog.At(time.Now().Add(catalog.Notice + spanTime))
		b.commit(catalog.Command{Advance: &catalog.Advance{Mark: later, Latest: later}})
		if duty, _ := b.Terms(w.ch.Name).Of("b"); duty.Keeps != testRetention || len(duty.Wanted) != 2 {
			w.t.Errorf("a day later b keeps %s, and wants %v", duty.Keeps, duty.Wanted)
		}
	})
}

func TestAWorkerWritesWhatAPackagerDoesAndCopiesWhatItLoses(t *testing.T) {
	inWorld(t, func(w *world) {
		w.endAfter(20)
		w.gap = func(track int, n timeline.Slot) bool { return n%7 == 0 || n > w.spanAt(5) && n < w.spanAt(13) }
		w.start("b1", "c1")
		b := w.newBook()
		a := b.addWorker("a", false)
		b.run(24)
		expectSame := func() {
			w.t.Helper()
			theirs := w.files("b")
			delete(theirs, object.EndKey(w.ch))
			if status := a.Status(); !maps.Equal(w.files("a"), theirs) || len(status.Missing)+len(status.Lost) > 0 || status.Reached != catalog.Never {
				w.t.Fatalf("it has %d files of %d: %+v", len(w.files("a")), len(theirs), status)
			}
		}
		expectSame()
		w.must(errors.Join(os.RemoveAll(w.path("a", object.Indexes(w.ch).Dir)), os.Remove(w.path("a", w.trackKey(1, 2)))))
		b.run(2)
		expectSame()

		w.stop("b1", "c1")
		for _, region := range []string{"a", "b", "c"} {
			w.removeSpan(region, 3)
		}
		if b.run(2); len(a.Status().Lost) > 0 {
			w.t.Errorf("%v is called lost while the other regions are silent", a.Status().Lost)
		}
		w.start("b1", "c1")
		b.run(2)
		if lost, want := a.Status().Lost, reconcile.Range(w.spanAt(3), w.spanAt(4)); !lost.Within(want) || !want.Within(lost) {
			w.t.Errorf("%v is called lost, and not %v", lost, want)
		}
	})
}

func TestAWorkerDeletesFromAFullArchiveOnlyWithTheLogAndErasesTakedowns(t *testing.T) {
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention = testRetention
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(1), w.spanAt(2)), w.holdOver(w.spanAt(7), w.spanAt(8))}
		w.gap = func(_ int, n timeline.Slot) bool { return n >= w.spanAt(3) && n < w.spanAt(10) }
		w.endAfter(14)
		w.start("b1", "c1")
		b := w.newBook()
		a := b.addWorker("a", false)
		b.down = true
		b.run(50)
		if _, page := b.plan("a"); !reconcile.Range(w.ch.First, w.ch.End).Within(page.Whole) || !a.Status().ExpiryWaits {
			w.t.Fatalf("without the log it has %v: %+v", page.Whole, a.Status())
		}
		takedown := config.Takedown{Channel: w.ch.Name, From: w.spanAt(1), To: w.spanAt(1) + 2}
		w.decided = w.decided.With(takedown)
		held, gone := object.LateKey(w.ch, 0, w.spanAt(7)), []string{object.LateKey(w.ch, 0, w.spanAt(6)), object.LateKey(w.ch, 0, takedown.From)}
		for _, key := range append(gone, held) {
			w.must(blob.Write(w.t.Context(), blob.NewFolder(w.region("a").Archive.Dir).Put, key, []byte("a late copy")))
		}
		b.run(1)
		own := &reader.Reader{Reader: blob.NewFolder(w.region("a").Archive.Dir)}
		if err := w.holds(own, 0, takedown.From); !errors.Is(err, object.ErrTakenDown) {
			w.t.Errorf("a slot that is taken down gives %v", err)
		}

		w.inject(func(region, op, _ string) error {
			if region == "a" && op == "put" {
				return syscall.ENOSPC
			}
			return nil
		})
		b.down = false
		b.run(2)
		// The second hold lies in a run of gaps, whose one index stays. So does the newest.
		want := reconcile.Range(w.spanAt(1), w.spanAt(2)).Union(reconcile.Range(w.spanAt(6), w.spanAt(10)))
		newest := w.grid().Over(w.ch.End-1, w.ch.End)
		if _, page := b.plan("a"); !page.Whole.Within(want) || !want.Union(newest).Within(page.Present) || !page.Present.Within(want.Union(newest)) {
			w.t.Errorf("it has %v, of which %v is whole, and should have %v", page.Present, page.Whole, want)
		}
		if files := w.files("a"); files[held] == "" || files[gone[0]]+files[gone[1]] != "" {
			w.t.Error("late copies do not go by the hold, the retention and the takedown")
		}
		b.lines.Reset()
		if b.run(2); b.lines.Len() > 0 || a.Status().ExpiryWaits {
			w.t.Errorf("with nothing left to delete: %s%+v", &b.lines, a.Status())
		}
	})
}
