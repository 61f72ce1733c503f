// Package expire deletes recordings. It decides nothing: its caller says below which slot.
package expire

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// batch is how many spans one call deletes, so that recording is not held up.
const batch = 16

// Leave reports whether the rules by which a cutoff was chosen still hold.
type Leave func(context.Context) bool

// ErrNoLeave says that deleting has stopped between two spans, since it was refused Leave.
var ErrNoLeave = errors.New("the cluster file may have changed")

// Deleted is what one call of Below removed.
type Deleted struct {
	From, To timeline.Slot
	Indexes  int  // with their objects
	Strays   int  // other track objects: those with no index, and the last of an ended channel
	More     bool // may be left to delete
}

// Any reports whether anything was removed.
func (d Deleted) Any() bool { return d.Indexes+d.Strays > 0 }

func (d *Deleted) cover(from, to timeline.Slot) {
	if !d.Any() {
		d.From, d.To = from, to
	}
	d.From, d.To = min(d.From, from), max(d.To, to)
}

// Reach returns the start of the span that a retention reaches back to from a time. Zero is for ever.
func Reach(ch *config.Channel, span int64, retention time.Duration, present time.Time) timeline.Slot {
	oldest := present.Add(-retention)
	if retention == 0 || oldest.Before(ch.Start(ch.First)) {
		return ch.First
	}
	if slot := ch.SlotAt(oldest); slot < ch.End {
		return object.SpanStart(ch, span, slot)
	}
	return ch.End
}

// Below deletes a batch of the spans that end at or before cutoff. It first marks them as expired, so
// that nobody takes them for lost. What is left is read from
// the archive each time, so a failed delete is retried, also after a restart. If a mark cannot be
// written it deletes all the same, since that may be what makes room for it.
//
// head, the newest index, stays whatever its age, since it is where recording resumes. Only that of an
// ended channel loses its media, and is marked as emptied. What is held stays too, below the mark.
//
// It asks leave before the mark and before each span, but never within one, which would leave half of it.
func Below(ctx context.Context, store blob.Store, ch *config.Channel, cutoff timeline.Slot, held object.Held, head *object.Index, leave Leave) (Deleted, error) {
	own, mark := &reader.Reader{Reader: store}, ch.End
	if allOver := head.To >= ch.End && cutoff >= ch.End; !allOver {
		var err error
		if mark, _, err = own.Last(ctx, object.Indexes(ch), max(min(cutoff, head.From), 0)); err != nil || mark <= ch.First {
			return Deleted{}, err
		}
	}
	expired, err := unheld(ctx, own, ch, min(mark, head.From), held)
	if err != nil {
		return Deleted{}, err
	}
	oldest, err := own.Oldest(ctx, ch)
	if err != nil {
		return Deleted{}, err
	}
	if oldest < mark && !leave(ctx) {
		return Deleted{}, ErrNoLeave
	}
	unmarked := oldest < mark && Mark(ctx, store, ch, mark) != nil
	deleted, span := Deleted{More: len(expired) == batch}, ch.SegmentOf(head.Span)
	for _, from := range slices.Backward(expired) {
		if !leave(ctx) {
			err = errors.Join(err, ErrNoLeave)
			break
		}
		to := object.SpanEnd(ch, span, from, 1)
		failed := deleteSpan(ctx, store, ch, from, to)
		if err = errors.Join(err, failed); failed == nil {
			deleted.cover(from, to)
			deleted.Indexes++
		}
	}
	once := sync.OnceValue(func() bool { return leave(ctx) }) // a span's strays are spread over the tracks
	var unnoted bool
	if err == nil && !deleted.More && head.To <= mark && !head.Blank() && len(held.Within(head.From, head.To)) == 0 {
		var noted bool
		if noted, err = own.Emptied(ctx, ch, head.From); err == nil && !noted {
			if !once() {
				return deleted, ErrNoLeave
			}
			unnoted = MarkEmptied(ctx, store, ch, head.From) != nil
		}
	}
	for track := 0; err == nil && !deleted.More && track < len(ch.Tracks); track++ {
		err = deleted.strays(ctx, store, ch, track, mark, held, once)
	}
	if err == nil && !deleted.More {
		err = unmarkEmptied(ctx, store, ch, min(mark, head.From), span, held)
	}
	if unmarked {
		err = errors.Join(err, Mark(ctx, store, ch, mark))
	}
	if unnoted {
		err = errors.Join(err, MarkEmptied(ctx, store, ch, head.From))
	}
	return deleted, err
}

// strays deletes a batch of a track's objects below mark that no deleted index led to.
func (d *Deleted) strays(ctx context.Context, store blob.Store, ch *config.Channel, track int, mark timeline.Slot, held object.Held, leave func() bool) error {
	for after := ""; d.Strays < batch; {
		keys, err := store.List(ctx, object.TrackDir(ch, track), after, batch)
		if err != nil || len(keys) == 0 {
			return err
		}
		for _, key := range keys {
			after = max(after, key)
			from, to, ok := object.TrackSlots(ch, track, key)
			switch holds := held.Within(from, to); {
			case !ok:
			case to > mark:
				return nil
			case len(holds) > 0:
				after = max(after, object.TracksFrom(ch, track, min(holds[0].To, mark)))
			case !leave():
				return ErrNoLeave
			default:
				if err := store.Delete(ctx, key); err != nil {
					return err
				}
				d.cover(from, to)
				d.Strays++
			}
		}
	}
	d.More = true
	return nil
}

// unheld returns, newest first, a batch of the indexes below mark that cover no held slot.
func unheld(ctx context.Context, own *reader.Reader, ch *config.Channel, mark timeline.Slot, held object.Held) (free []timeline.Slot, err error) {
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
func reachesHold(ctx context.Context, own *reader.Reader, ch *config.Channel, from, atMost timeline.Slot, held object.Held) (bool, error) {
	if len(held.Within(from, atMost+2)) == 0 {
		return false, nil
	}
	x, err := own.IndexAt(ctx, ch, from)
	if reader.NeedsRewrite(err) {
		return !reader.IsHarm(err), nil // one that is only unreadable may
	}
	return err == nil && len(held.Within(x.From, x.To)) > 0, err
}

// deleteSpan deletes the index first, so that no span is listed that has lost an object. A hold may come before the
// rest has gone, so until then a mark tells what is left from a span whose index has been lost.
func deleteSpan(ctx context.Context, store blob.Store, ch *config.Channel, from, to timeline.Slot) error {
	unmarked := MarkEmptied(ctx, store, ch, from) != nil
	err := store.Delete(ctx, object.Indexes(ch).Key(from))
	for track := 0; err == nil && track < len(ch.Tracks); track++ {
		err = store.Delete(ctx, object.TrackKey(ch, track, from, to))
	}
	switch {
	case err == nil:
		return store.Delete(ctx, object.Emptied(ch).Key(from))
	case unmarked:
		return errors.Join(err, MarkEmptied(ctx, store, ch, from))
	}
	return err
}

// unmarkEmptied takes off the marks that deleteSpan has left below a slot, once nothing is there but what is held.
func unmarkEmptied(ctx context.Context, store blob.Store, ch *config.Channel, below timeline.Slot, span int64, held object.Held) error {
	marked, err := (&reader.Reader{Reader: store}).Slots(ctx, object.Emptied(ch), below-1, blob.MaxList)
	for _, from := range marked {
		if err == nil && len(held.Within(from, object.SpanEnd(ch, span, from, 1))) == 0 {
			err = store.Delete(ctx, object.Emptied(ch).Key(from))
		}
	}
	return err
}

// Mark records that an archive no longer holds a channel's slots below the given one. It takes the place of earlier marks.
func Mark(ctx context.Context, store blob.Store, ch *config.Channel, below timeline.Slot) error {
	marks := object.Expiries(ch)
	if err := putMark(ctx, store, marks.Key(below)); err != nil {
		return err
	}
	older, err := (&reader.Reader{Reader: store}).Slots(ctx, marks, below-1, batch)
	for _, slot := range older {
		err = errors.Join(err, store.Delete(ctx, marks.Key(slot)))
	}
	return err
}

// MarkEmptied records that retention has begun to delete the objects of the span at from.
func MarkEmptied(ctx context.Context, store blob.Store, ch *config.Channel, from timeline.Slot) error {
	return putMark(ctx, store, object.Emptied(ch).Key(from))
}

// putMark writes an empty object, which a disk with no free block can still take.
func putMark(ctx context.Context, store blob.Store, key string) error {
	err := blob.Write(ctx, store.Put, key, nil)
	if errors.Is(err, blob.ErrExists) {
		err = store.Settle(ctx, key)
	}
	return err
}
