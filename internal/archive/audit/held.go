package audit

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
)

// verifyHeld checks what holds keep below the oldest slot of the chain: each span that any region has.
func (a *audit) verifyHeld(ctx context.Context, oldest timeline.Slot) error {
	for _, held := range object.HeldBy(a.ch, a.cluster.ArchiveSpan, a.ch.Holds).Within(a.ch.First, oldest) {
		starts, silent := a.peers.After(a.own).IndexesIn(ctx, a.ch, held.From, min(held.To, oldest))
		if silent != nil {
			a.Uncompared = silent.Error()
		}
		for i, from := range starts {
			if from < held.From {
				continue // at most a run of gaps reaches in from there
			}
			if err := a.heldSpan(ctx, from, i == len(starts)-1 && a.emptied(ctx, from)); err != nil {
				return err
			}
		}
	}
	return nil
}

// emptied reports whether the index at from had lost its objects to retention before any hold came.
func (a *audit) emptied(ctx context.Context, from timeline.Slot) bool {
	emptied, silent := a.peers.After(a.own).Emptied(ctx, a.ch, from)
	if silent != nil {
		a.Uncompared = silent.Error()
	}
	return emptied
}

func (a *audit) heldSpan(ctx context.Context, from timeline.Slot, emptied bool) error {
	a.inHold, a.belowMark = !emptied, emptied
	defer func() { a.inHold, a.belowMark = false, false }()
	return a.loneSpan(ctx, from, &a.HeldSlots)
}

// verifyEarlier checks whatever else the archive has below the oldest slot of the chain. It serves that too,
// as after a backup has been copied in.
func (a *audit) verifyEarlier(ctx context.Context, oldest timeline.Slot) error {
	if oldest <= a.ch.First {
		return nil
	}
	a.belowMark = true
	defer func() { a.belowMark = false }()
	held := object.HeldBy(a.ch, a.cluster.ArchiveSpan, a.ch.Holds)
	starts, err := a.own.IndexesIn(ctx, a.ch, a.ch.First, oldest)
	for i := 0; err == nil && i < len(starts); i++ {
		if held.At(starts[i]) == nil {
			err = a.loneSpan(ctx, starts[i], &a.Earlier)
		}
	}
	return err
}

// loneSpan checks an index that is not reached through the chain, and counts its slots.
func (a *audit) loneSpan(ctx context.Context, from timeline.Slot, slots *int64) error {
	x, problem := a.own.IndexAt(ctx, a.ch, from)
	switch {
	case a.belowMark && errors.Is(problem, blob.ErrNotFound):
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
	if !a.belowMark || a.Bytes > before {
		*slots += x.To - x.From
	}
	return err
}

// explain tells an object that retention has deleted from one that is missing.
func (a *audit) explain(ctx context.Context, slot timeline.Slot, err error) error {
	if a.inHold && errors.Is(err, blob.ErrNotFound) {
		return fmt.Errorf("it is held: %w", err)
	}
	return a.own.Explain(ctx, a.ch, slot, err)
}
