// Package expire deletes recordings. It decides nothing: its caller says below which slot.
package expire

import (
	"context"
	"errors"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// batch is how many spans one call deletes, so that recording is not held up.
const batch = 16

// Deleted is what one call of Below removed.
type Deleted struct {
	From, To timeline.Slot
	Indexes  int  // with their objects
	More     bool // may be left to delete
}

// Below deletes a batch of the spans that end at or before cutoff. It first marks them as expired, so
// that nobody takes them for lost, and deletes each index after its objects. What is left is read from
// the archive each time, so a failed delete is retried, also after a restart.
//
// head, the newest index, stays whatever its age, since it is where recording resumes. Only that of an
// ended channel loses its media. What is held stays too, below the mark.
func Below(ctx context.Context, store blob.Store, ch *config.Channel, cutoff timeline.Slot, held object.Held, head *object.Index) (Deleted, error) {
	own, indexes, mark := &shelf.Shelf{Reader: store}, object.Indexes(ch), ch.End
	if allOver := head.To >= ch.End && cutoff >= ch.End; !allOver {
		var err error
		if mark, _, err = own.Last(ctx, indexes, max(min(cutoff, head.From), 0)); err != nil || mark <= ch.First {
			return Deleted{}, err
		}
	}
	expired, err := unheld(ctx, own, ch, mark, held)
	if err != nil || len(expired) == 0 {
		return Deleted{}, err
	}
	if oldest, err := own.Oldest(ctx, ch); err != nil {
		return Deleted{}, err
	} else if oldest < mark {
		if err := Mark(ctx, store, ch, mark); err != nil {
			return Deleted{}, err
		}
	}
	deleted := Deleted{From: expired[len(expired)-1], To: object.SpanEnd(ch, ch.SegmentOf(head.Span), expired[0], 1), More: len(expired) == batch}
	for _, from := range slices.Backward(expired) {
		failed := deleteTracks(ctx, store, ch, from, object.SpanEnd(ch, ch.SegmentOf(head.Span), from, 1))
		if failed == nil && from != head.From {
			failed = store.Delete(ctx, indexes.Key(from))
		}
		if err = errors.Join(err, failed); failed == nil {
			deleted.Indexes++
		}
	}
	return deleted, err
}

// unheld returns, newest first, a batch of the indexes below mark that cover no held slot.
func unheld(ctx context.Context, own *shelf.Shelf, ch *config.Channel, mark timeline.Slot, held object.Held) (free []timeline.Slot, err error) {
	for atMost := mark - 1; len(free) < batch; {
		page, err := own.Slots(ctx, object.Indexes(ch), atMost, batch)
		if err != nil {
			return nil, err
		}
		leapt := false
		for _, from := range page {
			if hold := held.At(from); hold != nil {
				atMost, leapt = hold.From-1, true
				break
			}
			if reaches, err := reachesHold(ctx, own, ch, from, atMost, held); err != nil {
				return nil, err
			} else if !reaches {
				free = append(free, from)
			}
			atMost = from - 1
		}
		if !leapt && len(page) < batch {
			break
		}
	}
	return free[:min(len(free), batch)], nil
}

// reachesHold reports whether the index at from, the newest up to atMost, covers a held slot. Only a run
// of gaps can, and only the one just before a hold need be read.
func reachesHold(ctx context.Context, own *shelf.Shelf, ch *config.Channel, from, atMost timeline.Slot, held object.Held) (bool, error) {
	if len(held.Within(from, atMost+2)) == 0 {
		return false, nil
	}
	x, err := own.IndexAt(ctx, ch, from)
	if shelf.IsHarm(err) {
		return false, nil
	}
	return err == nil && len(held.Within(x.From, x.To)) > 0, err
}

func deleteTracks(ctx context.Context, store blob.Store, ch *config.Channel, from, to timeline.Slot) error {
	for track := range ch.Tracks {
		if err := store.Delete(ctx, object.TrackKey(ch, track, from, to)); err != nil {
			return err
		}
	}
	return nil
}

// Mark records that an archive no longer holds a channel's slots below the given one.
func Mark(ctx context.Context, store blob.Store, ch *config.Channel, below timeline.Slot) error {
	marks := object.Expiries(ch)
	// Empty, so that a disk with no free block can still take it.
	err := blob.Write(ctx, store.Put, marks.Key(below), nil)
	if errors.Is(err, blob.ErrExists) {
		err = store.Settle(ctx, marks.Key(below))
	}
	if err != nil {
		return err
	}
	older, err := (&shelf.Shelf{Reader: store}).Slots(ctx, marks, below-1, batch)
	for _, slot := range older {
		err = errors.Join(err, store.Delete(ctx, marks.Key(slot)))
	}
	return err
}
