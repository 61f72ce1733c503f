// Package worker carries out reconcile's plan for one channel in one archive. It has no clock and starts no goroutine:
// its caller gives it turns, so the simulator runs it as it is. Package spans is the Archive on a real store.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// So many spans of each kind make a turn, so that no kind of work keeps another waiting.
const (
	recordBatch = 4
	copyBatch   = 1
	deleteBatch = 16
)

// Why Ensure could not get a span. Any other error is the archive's own.
var (
	ErrNowhere     = errors.New("no store or region has it")
	ErrUnavailable = errors.New("a store or region that may have it does not give it")
	// ErrUnsettled is no fault: a run of gaps gets its index only when the next outcomes show where it is cut.
	ErrUnsettled = errors.New("its index is not settled yet")
)

// ErrNotNow says that List has put a page off, to spare the archive. A later turn asks again.
var ErrNotNow = errors.New("the listing is put off")

// ErrStillNeeded says that Delete has left an index: it is a channel's newest, or its run of gaps is partly wanted.
var ErrStillNeeded = errors.New("the index is still needed")

// Log is the node's view of the replicated log.
type Log interface {
	// Terms answers from the node's own copy, at once.
	Terms(channel string) catalog.Terms
	// Sync returns once that copy has all that was committed before the call.
	Sync(ctx context.Context) error
}

// Page is one listing of an archive. It covers the slots up to To.
type Page struct {
	To             timeline.Slot
	Present, Whole reconcile.Slots
}

// Archive is one region's archive, span by span. Each call is safe to repeat, and to make beside the channel's other owner.
// Each slot that it is given starts a span.
type Archive interface {
	// List covers at least the span at from.
	List(ctx context.Context, g reconcile.Grid, from timeline.Slot) (Page, error)
	// Ensure checks a span, and writes what it lacks from the stores or other regions. Its result, error or not, holds up to next.
	Ensure(ctx context.Context, g reconcile.Grid, from timeline.Slot) (next timeline.Slot, err error)
	// Erase leaves no byte of a takedown in the slots [from, to).
	Erase(ctx context.Context, g reconcile.Grid, from, to timeline.Slot) error
	// Lacks reports whether another region lacks something that this archive has of the span at from. The answer holds up to next, which is at most to.
	Lacks(ctx context.Context, g reconcile.Grid, region string, from, to timeline.Slot) (lacks bool, next timeline.Slot, err error)
	// Delete removes a span, and nothing of any that is outside unwanted. It has come as far as next.
	Delete(ctx context.Context, g reconcile.Grid, from timeline.Slot, unwanted reconcile.Slots) (next timeline.Slot, err error)
}

// Live is what the packager knows of the channel at the start of a turn. The fields are those of reconcile.Situation.
type Live struct {
	reconcile.Grid
	Decided   timeline.Slot
	Stored    reconcile.Slots
	Takedowns config.Takedowns
}

// Worker looks after one channel. It lives only while its packager finds the same archive with no rollback, since all
// that it knows is of that one. One goroutine takes its turns, and any may read its Status.
type Worker struct {
	Region    string
	ArchiveID uint64
	Archive   Archive
	Log       Log
	Logger    *slog.Logger

	listing   reconcile.Listing
	tried     reconcile.Slots // in vain; Rescan lets them be tried again
	doubted   reconcile.Slots // not whole, whatever a listing says
	postponed reconcile.Slots // failed; they are tried again when nothing else is left
	failed    reconcile.Slots // when they were last tried
	failure   error           // of the last of those
	stored    reconcile.Slots // at the last turn
	takedowns int             // how many listing.Erased speaks of
	widened   uint64          // the Duty's, when the listing was last used
	owed      reconcile.Slots // likewise

	handing handing

	rescanDue  bool
	rescanFrom timeline.Slot

	status atomic.Pointer[Status]
}

// Rescan makes the next turn list one more page, round and round the channel. That finds what has been lost or
// restored behind the worker's back. Call it between turns.
func (w *Worker) Rescan() { w.rescanDue, w.handing.restsBelow = true, 0 }

// Wrote says, between turns, that the packager's recorder has written some spans whole. They need not be read back.
func (w *Worker) Wrote(slots reconcile.Slots) {
	l := &w.listing
	l.Listed, l.Present, l.Whole, l.Checked = l.Listed.Union(slots), l.Present.Union(slots), l.Whole.Union(slots), l.Checked.Union(slots)
	l.Nowhere, w.failed, w.doubted = l.Nowhere.Minus(slots), w.failed.Minus(slots), w.doubted.Minus(slots)
}

// Doubt says, between turns, that some spans are not as whole as their names make them seem.
func (w *Worker) Doubt(slots reconcile.Slots) {
	w.listing.Whole, w.listing.Checked = w.listing.Whole.Minus(slots), w.listing.Checked.Minus(slots)
	w.doubted = w.doubted.Union(slots).Intersect(w.listing.Present)
}

// turn is one call of Turn.
type turn struct {
	*Worker
	live    Live
	plan    reconcile.Plan
	worked  bool
	syncErr error
}

// Turn does a little of each kind of work, and reports whether more may be waiting. One kind that fails does not stop
// the others: on a full archive it is deleting that makes room.
func (w *Worker) Turn(ctx context.Context, live Live) (more bool, err error) {
	t := &turn{Worker: w, live: live}
	takedowns := len(live.Takedowns.Of(live.Channel.Name))
	if takedowns != w.takedowns {
		w.listing.Erased, w.takedowns = nil, takedowns
	}
	turnedUp := live.Stored.Minus(w.stored) // a store that was not heard before has these
	w.tried, w.listing.Nowhere, w.stored = w.tried.Minus(turnedUp), w.listing.Nowhere.Minus(turnedUp), live.Stored
	w.listing.HandedOn = nil // the other archive may have been lost since the last turn
	t.compare()
	err = errors.Join(t.list(ctx), t.delete(ctx), t.erase(ctx), t.obtain(ctx))
	if t.worked {
		t.compare()
	}
	last := w.Status()
	mayHaveExpired := len(t.plan.Lost) > 0 && (last.MayHaveExpired || !t.plan.Lost.Within(last.Lost))
	if mayHaveExpired { // another packager may have deleted them under a later mark
		t.sync(ctx)
		mayHaveExpired = t.syncErr != nil
	}
	t.publish(mayHaveExpired)
	return t.worked && err == nil, err
}

func (t *turn) compare() {
	terms := t.Log.Terms(t.live.Channel.Name)
	duty, _ := terms.Of(t.Region)
	l, owed := &t.listing, t.live.Touching(duty.Owed)
	// What was nowhere may have become owed because the other owner has found it, so it is looked for again before it is called lost.
	gained := owed.Minus(t.owed)
	l.Nowhere, t.tried, t.owed = l.Nowhere.Minus(gained), t.tried.Minus(gained), owed
	if duty.Widened != t.widened {
		// The other owner may have deleted what is wanted again, under a mark that this one never saw.
		// And a region that is back may have what was nowhere.
		doubtful := l.Whole.Minus(owed)
		l.Nowhere, t.tried = l.Nowhere.Intersect(owed), nil
		l.Listed, l.Whole, l.Checked = l.Listed.Minus(doubtful), l.Whole.Minus(doubtful), l.Checked.Minus(doubtful)
		t.widened = duty.Widened
	}
	if terms.Serial != t.plan.Report.Terms.Serial {
		l.HandedOn = nil // one more region may want it
	}
	t.plan = reconcile.Compare(reconcile.Situation{
		Grid: t.live.Grid, Terms: terms, Region: t.Region, Archive: t.ArchiveID,
		Listing: t.listing, Decided: t.live.Decided, Stored: t.live.Stored, Takedowns: t.live.Takedowns,
	})
}

// sync brings the plan up to date with the log, if that answers.
func (t *turn) sync(ctx context.Context) {
	t.syncErr = t.Log.Sync(ctx)
	t.compare()
}

func (t *turn) list(ctx context.Context) error {
	from, rescanning := max(t.rescanFrom, t.live.Channel.First), len(t.plan.List) == 0
	if !rescanning {
		from = t.plan.List[0]
	} else if !t.rescanDue {
		return nil
	}
	page, err := t.Archive.List(ctx, t.live.Grid, from)
	if errors.Is(err, ErrNotNow) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("listing from slot %d: %w", from, err)
	}
	if rescanning {
		t.rescanDue, t.rescanFrom = false, page.To
		if page.To >= min(t.live.Decided, t.live.Channel.End) {
			t.rescanFrom = 0
		}
	}
	page.Whole = page.Whole.Minus(t.doubted)
	l, covered := &t.listing, reconcile.Range(from, page.To)
	l.Listed = l.Listed.Union(covered)
	l.Present = l.Present.Minus(covered).Union(page.Present)
	l.Whole = l.Whole.Minus(covered).Union(page.Whole)
	l.Checked = l.Checked.Intersect(l.Whole)
	l.Erased = l.Erased.Minus(covered) // a backup may have brought the bytes back
	l.Nowhere = l.Nowhere.Minus(page.Whole)
	t.tried, t.worked = t.tried.Minus(covered), true
	t.compare()
	return nil
}

func (t *turn) delete(ctx context.Context) error {
	if len(t.plan.Delete) == 0 && !t.mayHandOn() {
		return nil
	}
	// The mark alone makes this safe. Asking first spares what a late hold or a longer retention can still save.
	t.sync(ctx)
	if t.syncErr != nil {
		return nil // Status says so
	}
	t.handOn(ctx)
	var (
		deleted, failed reconcile.Slots
		errs            error
	)
	for range deleteBatch {
		left := t.plan.Delete.Minus(failed)
		if len(left) == 0 {
			break
		}
		done, err := t.deleteFirst(ctx, left)
		switch {
		case err == nil:
			deleted, t.worked = deleted.Union(done), true
		case errors.Is(err, ErrStillNeeded):
			t.worked = true
		default:
			failed, errs = failed.Union(done), errors.Join(errs, fmt.Errorf("deleting slot %d: %w", left[0], err))
		}
		t.compare() // the node may have heard of a hold meanwhile
	}
	ch := t.live.Channel
	for from, to := range deleted.Ranges() {
		t.Logger.Info("archive: deleted recordings", "channel", ch.Name, "from", ch.Start(from).UTC(), "to", ch.Start(to).UTC())
	}
	return errs
}

// deleteFirst deletes the first span of a set, and returns the slots that it has dealt with.
func (t *turn) deleteFirst(ctx context.Context, slots reconcile.Slots) (reconcile.Slots, error) {
	from, to := t.live.SpanAt(slots[0])
	duty, _ := t.plan.Report.Terms.Of(t.Region)
	unwanted := reconcile.Range(0, config.Forever).Minus(t.live.Touching(duty.Wanted)).Minus(t.plan.HandOn)
	next, err := t.Archive.Delete(ctx, t.live.Grid, from, unwanted)
	l, done := &t.listing, reconcile.Range(from, max(next, to)).Intersect(unwanted)
	l.Whole, l.Checked = l.Whole.Minus(done), l.Checked.Minus(done)
	if err == nil || errors.Is(err, ErrStillNeeded) {
		l.Present = l.Present.Minus(done)
	}
	return done, err
}

func (t *turn) erase(ctx context.Context) (errs error) {
	for from, to := range t.plan.Erase.Ranges() {
		if err := t.Archive.Erase(ctx, t.live.Grid, from, to); err != nil {
			errs = errors.Join(errs, fmt.Errorf("erasing a takedown at slot %d: %w", from, err))
			continue
		}
		t.listing.Erased, t.worked = t.listing.Erased.Union(reconcile.Range(from, to)), true
	}
	return errs
}

// obtain records and copies. A span that fails is put aside, and never holds up those behind it.
func (t *turn) obtain(ctx context.Context) error {
	aside := t.tried.Union(t.postponed)
	toRecord, toCopy := t.plan.Record.Minus(aside), t.plan.Copy.Minus(aside)
	if len(toRecord)+len(toCopy) == 0 {
		t.postponed = nil
		return nil
	}
	return errors.Join(t.ensure(ctx, toRecord, recordBatch), t.ensure(ctx, toCopy, copyBatch))
}

func (t *turn) ensure(ctx context.Context, slots reconcile.Slots, batch int) error {
	for ; batch > 0 && len(slots) > 0; batch-- {
		from, to := t.live.SpanAt(slots[0])
		next, err := t.Archive.Ensure(ctx, t.live.Grid, from)
		l, done := &t.listing, reconcile.Range(from, max(min(next, slots[1]), to))
		slots, t.worked = slots.Minus(done), true
		l.Listed, l.Erased = l.Listed.Union(done), l.Erased.Minus(done)
		if err == nil {
			t.Wrote(done)
			continue
		}
		l.Whole = l.Whole.Minus(done) // what it has left behind is found by the next Rescan
		if errors.Is(err, ErrNowhere) {
			l.Nowhere, t.tried, t.failed = l.Nowhere.Union(done), t.tried.Union(done), t.failed.Minus(done)
			continue
		}
		t.postponed = t.postponed.Union(done)
		// What has expired is looked for in case it turns up. A region that is silent about it harms nothing.
		isExpired := len(done.Intersect(reconcile.Unexpired(t.live.Grid, t.plan.Report.Terms))) == 0
		switch {
		case errors.Is(err, ErrUnsettled):
		case errors.Is(err, ErrUnavailable) && isExpired:
			t.tried = t.tried.Union(done)
		default:
			t.failed, t.failure = t.failed.Union(done), fmt.Errorf("archiving slot %d: %w", from, err)
			return t.failure
		}
	}
	return nil
}
