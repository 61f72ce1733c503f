package worker

import (
	"time"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
)

// markLagAllowed is how far the catalog's mark may trail the newest span before expiry is said to be waiting for the log.
// The mark moves at least once a minute while anything has a retention.
const markLagAllowed = 5 * time.Minute

// Status is how a Worker stood at the end of its last turn.
type Status struct {
	// Report is for the stores. Take it first, then check that the archive is still the same, and only then send it.
	Report reconcile.Report

	Lost reconcile.Slots
	// MayHaveExpired says that Lost goes by a copy of the catalog that the log has not confirmed.
	MayHaveExpired bool

	Missing reconcile.Slots // wanted, not expired, and still to be got
	// Obstacle is why some spans that are still to be got or checked failed at their last try.
	Obstacle error

	Present, Whole reconcile.Slots // as in reconcile.Listing
	Awaited        reconcile.Slots // as in reconcile.Plan

	// ExpiryWaits says that the archive keeps more than it should for want of the log, and so is growing.
	ExpiryWaits bool
	// KeptFor names a region that keeps recordings longer, and for which this archive keeps some that have expired here.
	KeptFor string

	Reached  catalog.Time
	CaughtUp uint64 // the last Serial under which it was
}

// Status is the zero Status until the first turn has ended.
func (w *Worker) Status() Status {
	if s := w.status.Load(); s != nil {
		return *s
	}
	return Status{}
}

func (t *turn) publish(mayHaveExpired bool) {
	plan, terms := t.plan, t.plan.Report.Terms
	s := Status{
		Report: plan.Report, Lost: plan.Lost, Present: t.listing.Present, Whole: t.listing.Whole, Awaited: plan.Awaited,
		MayHaveExpired: mayHaveExpired, Reached: plan.Reached, CaughtUp: t.Status().CaughtUp,
	}
	open := plan.Record.Union(plan.Copy).Intersect(t.live.Below(t.live.Decided))
	s.Missing = open.Intersect(t.listing.Listed).Minus(t.listing.Whole).Minus(t.listing.Nowhere).Intersect(reconcile.Unexpired(t.live.Grid, terms))
	t.failed = t.failed.Intersect(open)
	if len(t.failed) > 0 {
		s.Obstacle = t.failure
	}
	if plan.CaughtUp {
		s.CaughtUp = terms.Serial
	}
	duty, known := terms.Of(t.Region)
	ch := t.live.Channel
	markIsLate := catalog.StartOf(ch, min(t.live.Decided, ch.End)-ch.Slots(t.live.Span)) > terms.Mark.Add(markLagAllowed)
	s.ExpiryWaits = known && duty.Keeps != catalog.Forever && markIsLate || t.syncErr != nil && len(plan.Delete) > 0
	if len(plan.HandOn) == 0 {
		t.handing = handing{}
	}
	s.KeptFor = t.handing.awaited
	t.status.Store(&s)
}

// Sum fills in a packager's progress from the workers of all the channels that it owns. serial is that of its copy of the catalog
// when it chose those channels, since it cannot speak for one that has been added since.
func Sum(p catalog.Progress, serial uint64, workers []*Worker) catalog.Progress {
	p.Reached, p.CaughtUp = catalog.Never, serial
	for _, w := range workers {
		s := w.Status()
		p.Reached, p.CaughtUp = min(p.Reached, s.Reached), min(p.CaughtUp, s.CaughtUp)
	}
	return p
}
