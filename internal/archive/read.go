package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// What a read can answer for certain. Any other error means "try again later".
var (
	ErrGap         = errors.New("the slot is a gap")
	ErrExpired     = errors.New("the archive's retention has deleted the slot")
	ErrNotArchived = errors.New("no region has archived the slot")
)

const (
	// MaxRows bounds what one call of Rows holds in memory. A run of gaps is one row.
	MaxRows = 1 << 20

	cachedSlots = 400_000          // about 75 MB with six tracks
	cachedFor   = 10 * time.Minute // so that what retention deletes is not listed for ever
	readAhead   = 32               // indexes
)

type cacheKey struct {
	channel string
	span    timeline.Slot // first slot of a span that the index covers
}

type cachedIndex struct {
	*object.Index
	until time.Duration
}

// Rows returns the outcomes of exactly the slots [from, to), with neighbouring gaps merged.
func (a *Archive) Rows(ctx context.Context, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	var rows []outcome.Row
	for next, ahead := from, from; next < to; {
		x, err := a.index(ctx, ch, next)
		if err != nil {
			return nil, err
		}
		if rows = object.Append(rows, x.Rows, next, to); len(rows) > MaxRows {
			return nil, fmt.Errorf("slots %d to %d are more than %d rows", from, to, MaxRows)
		}
		if next = x.To; next >= ahead && !x.Blank() {
			ahead = min(to, next+readAhead*x.Span)
			a.prefetch(ctx, ch, next, ahead, x.Span)
		}
	}
	return rows, nil
}

// prefetch caches the indexes of the spans in [from, to) at once, to hide the round trips.
func (a *Archive) prefetch(ctx context.Context, ch *config.Channel, from, to timeline.Slot, span int64) {
	var reads errgroup.Group
	for slot := from; slot < to; slot += span {
		if a.cached(ch, slot) == nil {
			reads.Go(func() error {
				_, err := a.index(ctx, ch, slot)
				return err
			})
		}
	}
	_ = reads.Wait() // Rows meets the error again, in order
}

// Segment returns a slot's bytes, checked against their digest.
func (a *Archive) Segment(ctx context.Context, ch *config.Channel, track int, slot timeline.Slot) ([]byte, error) {
	x, err := a.index(ctx, ch, slot)
	if err != nil {
		return nil, err
	}
	seg, ok := x.Track(track).Find(slot)
	if !ok {
		return nil, ErrGap
	}
	return readAnywhere(ctx, a, func(ctx context.Context, s *shelf) ([]byte, error) { return s.segment(ctx, ch, x, track, seg) })
}

// Init returns a track's init segment, checked against its digest.
func (a *Archive) Init(ctx context.Context, ch *config.Channel, track int) ([]byte, error) {
	return readAnywhere(ctx, a, func(ctx context.Context, s *shelf) ([]byte, error) { return s.init(ctx, ch, track) })
}

func (a *Archive) keyOf(ch *config.Channel, slot timeline.Slot) cacheKey {
	return cacheKey{ch.Name, object.SpanStart(ch, a.span, slot)}
}

func (a *Archive) cached(ch *config.Channel, slot timeline.Slot) *object.Index {
	if c, ok := a.indexes.Get(a.keyOf(ch, slot)); ok && c.From <= slot && slot < c.To && timeline.Mono() < c.until {
		return c.Index
	}
	return nil
}

// index returns the index that covers a slot.
func (a *Archive) index(ctx context.Context, ch *config.Channel, slot timeline.Slot) (*object.Index, error) {
	if slot < ch.First || slot >= min(ch.End, object.MaxSlot) {
		return nil, ErrNotArchived
	}
	if x := a.cached(ch, slot); x != nil {
		return x, nil
	}
	key := a.keyOf(ch, slot)
	x, err := readAnywhere(ctx, a, func(ctx context.Context, s *shelf) (*object.Index, error) {
		return s.indexOver(ctx, ch, slot, key.span)
	})
	if err != nil {
		return nil, err
	}
	a.indexes.Add(key, cachedIndex{x, timeline.Mono() + cachedFor})
	return x, nil
}

// readAnywhere reads from this region or else another, and counts what it meets.
func readAnywhere[T any](ctx context.Context, a *Archive, read func(context.Context, *shelf) (T, error)) (T, error) {
	return first(ctx, append(shelves{a.own}, *a.others.Load()...), func(ctx context.Context, s *shelf) (T, error) {
		answer, err := read(ctx, s)
		switch {
		case err == nil && s != a.own:
			a.counts.remoteReads.Add(1)
		case errors.Is(err, object.ErrDamaged) && s == a.own:
			a.counts.damaged.Add(1)
			a.complain("an object is damaged; run lockstep archive repair", err)
		}
		return answer, err
	})
}
