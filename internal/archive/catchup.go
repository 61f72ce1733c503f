package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

// borrow returns another region's index at from. If the stores have freed that slot and the only
// regions that had it have deleted it, waiting cannot help, so the chain goes on at the oldest index
// that is left. If nobody seems ever to have had it, a disk may merely be unmounted: only an
// operator may give it up.
func (r *recorder) borrow(ctx context.Context, ch *config.Channel, from timeline.Slot) (*object.Index, error) {
	others := *r.archive.others.Load()
	resume := config.Forever
	read := func(from timeline.Slot) (*object.Index, error) {
		return first(ctx, others, func(ctx context.Context, s *shelf) (*object.Index, error) {
			if oldest, err := s.oldest(ctx, ch); err != nil {
				return nil, err
			} else if from < oldest {
				resume = min(resume, oldest)
				return nil, ErrExpired // even if the index is still there: its objects are going
			}
			x, err := s.indexFrom(ctx, ch, from)
			if err != nil {
				return nil, err
			}
			return x, r.checkSpan(x)
		})
	}
	x, err := read(from)
	if errors.Is(err, ErrExpired) && from < r.archive.live.Floor(ch) {
		return read(resume)
	}
	return x, err
}

// skipUnwanted moves the chain past slots that an operator has given up, and past those that the
// stores have freed and retention would delete as soon as they were copied.
func (r *recorder) skipUnwanted(ctx context.Context, ch *config.Channel, retention time.Duration) (moved bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if retention > 0 {
		// Counted from the floor, which a wrong host clock cannot move. Half the retention again
		// keeps a region that is catching up from chasing the cutoff.
		cutoff := max(min(r.archive.live.Floor(ch), ch.SlotAt(time.Now())), ch.First) - ch.Segment.Into(retention) - 1
		if cutoff = object.SpanStart(ch, r.archive.span, cutoff); cutoff > r.below(ch)+ch.Segment.Into(retention/2) {
			if err := markExpired(ctx, r.archive.store, ch, cutoff); err != nil {
				return false, err
			}
		}
	}
	oldest, err := r.archive.own.oldest(ctx, ch)
	if err != nil || oldest <= r.below(ch) {
		return false, err
	}
	r.givenUp = oldest
	return true, nil
}

// Abandon tells a region's packagers to stop waiting for a channel's slots before a time, when
// neither the stores nor any archive has them. It deletes nothing. The time is rounded down to a
// span's start. It reports false, and does nothing, if the region has recorded that far.
func Abandon(ctx context.Context, cluster *config.Cluster, region config.Region, ch *config.Channel, before time.Time) (bool, error) {
	if before.After(time.Now()) {
		return false, fmt.Errorf("%s is in the future", before.Format(time.RFC3339))
	}
	store, err := blob.Open(region.Archive)
	if err != nil {
		return false, err
	}
	own, below := &shelf{Reader: store}, min(object.SpanStart(ch, cluster.ArchiveSpan, ch.SlotAt(before)), ch.End)
	if _, err := own.indexOver(ctx, ch, below-1, below-1); below <= ch.First || err == nil || errors.Is(err, ErrExpired) {
		return false, nil
	} else if !errors.Is(err, blob.ErrNotFound) {
		return false, err
	}
	return true, markExpired(ctx, store, ch, below)
}
