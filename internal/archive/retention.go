package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

// expireBatch is how many spans one turn deletes, so that recording is not held up.
const expireBatch = 16

// expire applies the archive's retention to the channel, when that is due. What is left to delete
// is read from the archive each time, so a failed delete is retried, also after a restart.
func (r *recorder) expire(ctx context.Context, ch *config.Channel, place placing) {
	a := r.archive
	every := min(max(place.retention/16, ch.Segment.Times(a.span)), time.Hour) + place.wait
	now := timeline.Mono()
	if place.retention == 0 || r.head == nil || now-r.expiredAt < every {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	// The newest index is kept whatever its age, since it is where recording resumes; only that of
	// an ended channel loses its media.
	cutoff := ch.SlotAt(a.present().Add(-place.retention))
	if r.head.To < ch.End || cutoff < ch.End {
		cutoff = min(cutoff, r.head.From)
	}
	done, err := a.deleteBelow(ctx, ch, min(cutoff, ch.End), r.head.From)
	if err != nil {
		a.counts.failedDeletes.Add(1)
		a.complain("deleting failed and is retried", fmt.Errorf("%s: %w", ch.Name, err))
	}
	if done || err != nil {
		r.expiredAt = now
	}
}

// present is the time that retention counts back from: the host's clock, but no later than the
// newest slot archived on any channel, so that a clock that jumps ahead deletes nothing early.
func (a *Archive) present() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := time.Now(); now.Before(a.newest) {
		return now
	}
	return a.newest
}

// deleteBelow deletes a batch of the spans that end at or before cutoff. It first marks them as
// expired, so that nobody takes them for lost, and deletes each index after its objects, so that
// whatever a failure leaves can be found again.
func (a *Archive) deleteBelow(ctx context.Context, ch *config.Channel, cutoff, head timeline.Slot) (done bool, err error) {
	if cutoff <= ch.First {
		return true, nil
	}
	indexes, mark := object.Indexes(ch), cutoff
	if cutoff < ch.End {
		if mark, _, err = a.own.last(ctx, indexes, cutoff); err != nil || mark <= ch.First {
			return true, err
		}
	}
	expired, err := a.own.list(ctx, indexes, mark-1, expireBatch)
	if err != nil || len(expired) == 0 {
		return true, err
	}
	if err := markExpired(ctx, a.store, ch, mark); err != nil {
		return true, err
	}
	var failed error
	for _, from := range slices.Backward(expired) {
		failed = errors.Join(failed, a.deleteSpan(ctx, ch, from, from == head))
	}
	return len(expired) < expireBatch, failed
}

func (a *Archive) deleteSpan(ctx context.Context, ch *config.Channel, from timeline.Slot, keepIndex bool) error {
	for track := range ch.Tracks {
		if err := a.store.Delete(ctx, object.TrackKey(ch, track, from, object.SpanEnd(ch, a.span, from, 1))); err != nil {
			return err
		}
	}
	if keepIndex {
		return nil
	}
	if err := a.store.Delete(ctx, object.Indexes(ch).Key(from)); err != nil {
		return err
	}
	a.counts.expiredSpans.Add(1)
	return nil
}

// markExpired records that this archive no longer holds the slots below the given one.
func markExpired(ctx context.Context, store blob.Store, ch *config.Channel, below timeline.Slot) error {
	marks := object.Expiries(ch)
	// Empty, so that a disk with no free block can still take it.
	if err := writeSmall(ctx, store.Put, marks.Key(below), nil); errors.Is(err, blob.ErrExists) {
		if err := store.Settle(ctx, marks.Key(below)); err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	older, err := (&shelf{Reader: store}).list(ctx, marks, below-1, expireBatch)
	for _, slot := range older {
		err = errors.Join(err, store.Delete(ctx, marks.Key(slot)))
	}
	return err
}
