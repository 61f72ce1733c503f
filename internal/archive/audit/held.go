package audit

import (
	"context"
	"errors"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
)

// verifyHeld checks what the region owes before a.From.
func (a *audit) verifyHeld(ctx context.Context) error {
	for from, to := range a.rules.owed.Intersect(reconcile.Range(0, a.From)).Ranges() {
		a.HeldSlots += to - from
		for from < to {
			next, err := a.next(ctx, from, to)
			if err != nil {
				return err
			}
			from = next
		}
	}
	return nil
}

// verifyEarlier checks whatever else the archive has before a.From, as after a backup has been copied in. There, only damage is a fault.
func (a *audit) verifyEarlier(ctx context.Context) error {
	if a.From <= a.ch.First {
		return nil
	}
	starts, err := a.own.IndexesIn(ctx, a.ch, a.ch.First, a.From)
	for i := 0; err == nil && i < len(starts); i++ {
		if !a.rules.owed.Overlaps(starts[i], starts[i]+1) {
			err = a.loneSpan(ctx, starts[i])
		}
	}
	return err
}

// loneSpan checks an index that is not owed, and counts its slots.
func (a *audit) loneSpan(ctx context.Context, from timeline.Slot) error {
	x, problem := a.own.IndexAt(ctx, a.ch, from)
	switch {
	case errors.Is(problem, blob.ErrNotFound):
		return nil // retention has just deleted it
	case reader.NeedsRewrite(problem):
		var obstacle error
		if x, obstacle = a.recoverIndex(ctx, from); x == nil {
			return a.judge(object.Indexes(a.ch).Key(from), problem, func() error { return obstacle })
		}
	case problem != nil:
		return problem
	}
	before := a.Bytes
	err := a.index(ctx, x, problem)
	if a.Bytes > before {
		a.Earlier += x.To - x.From
	}
	return err
}
