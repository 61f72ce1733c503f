package worker

import (
	"cmp"
	"context"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
)

// This file asks the regions that keep a span longer whether they have it, so that this one may delete it. It asks their archives
// themselves. The catalog's reach would not do: it leaves out archived channels and late copies, and outlasts a restored backup.

// handing is how far that has come.
type handing struct {
	from       timeline.Slot // where it goes on, so that one span which a region cannot get holds up no other
	awaited    string        // the region that last lacked a span, or did not answer
	restsBelow timeline.Slot // after a batch in vain, the next waits until this slot is decided, or after a Rescan
}

func (t *turn) mayHandOn() bool {
	return len(t.plan.HandOn) > 0 && t.live.Decided >= t.handing.restsBelow
}

// handOn asks about one batch of spans, and lets those be deleted that every region has.
func (t *turn) handOn(ctx context.Context) {
	if !t.mayHandOn() {
		return
	}
	left := t.plan.HandOn.Minus(reconcile.Range(0, t.handing.from))
	if len(left) == 0 {
		left = t.plan.HandOn
	}
	var silence error
	h := handing{}
	for asked := 0; asked < deleteBatch && len(left) > 0 && silence == nil; asked++ {
		var lacking string
		lacking, h.from, silence = t.firstLacking(ctx, left[0], left[1])
		done := reconcile.Range(left[0], h.from)
		if lacking == "" {
			t.listing.HandedOn = t.listing.HandedOn.Union(done)
		}
		left, h.awaited = left.Minus(done), cmp.Or(lacking, h.awaited)
	}
	if len(t.listing.HandedOn) == 0 {
		h.restsBelow = t.live.Decided + t.live.Channel.Slots(t.live.Span)
	}
	t.handing = h
	t.compare()
}

// firstLacking returns a region that wants the span at from and is not seen to have it, or "". The answer holds up to next.
func (t *turn) firstLacking(ctx context.Context, from, to timeline.Slot) (region string, next timeline.Slot, err error) {
	for region, wanted := range t.live.WantedElsewhere(t.plan.Report.Terms, t.Region) {
		wanted = wanted.Intersect(reconcile.Range(from, to))
		switch {
		case len(wanted) == 0:
		case wanted[0] > from:
			to = wanted[0]
		default:
			var lacks bool
			lacks, to, err = t.Archive.Lacks(ctx, t.live.Grid, region, from, wanted[1])
			if lacks || err != nil {
				return region, to, err
			}
		}
	}
	return "", to, nil
}
