package packagernode

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/origin"
)

const (
	recheckRowsEvery = 50 * time.Millisecond
	// awaitRowsFor bounds the wait for a slot that nobody may have decided.
	awaitRowsFor = 5 * time.Second
)

// rowSources is the two places that know the outcomes of one range of slots.
type rowSources struct {
	// recent returns the core's rows from the stores' low watermark on, if it has them all.
	recent   func() (rows []outcome.Row, lowWatermark timeline.Slot, ok bool)
	archived func(ctx context.Context, below timeline.Slot) ([]outcome.Row, error)
	// awaited reports whether the range is one segment, whose outcome the core is still asking for. Another packager may have listed it.
	awaited func() bool
}

// read takes from the archives what lies below the stores' low watermark. While the core lacks any of the
// rest, it takes whichever is first to have the range: the archives may be slow to say that they have not.
func (s rowSources) read(ctx context.Context, to timeline.Slot) ([]outcome.Row, error) {
	recent, lowWatermark, ok := s.recent()
	if !ok {
		all, err := s.archivedUnlessCaughtUp(ctx, to)
		recent, lowWatermark, ok = s.recent()
		if !ok && errors.Is(err, reader.ErrNotArchived) {
			return nil, errors.Join(origin.ErrPending, err)
		}
		if err == nil || !ok {
			return all, err
		}
	}
	older, err := s.archived(ctx, lowWatermark)
	return slices.Concat(older, recent), err
}

func (s rowSources) archivedUnlessCaughtUp(ctx context.Context, to timeline.Slot) ([]outcome.Row, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go timeline.Every(ctx, recheckRowsEvery, func() {
		if _, _, ok := s.recent(); ok {
			cancel()
		}
	})
	rows, err := s.archived(ctx, to)
	for until := time.Now().Add(awaitRowsFor); err != nil && ctx.Err() == nil && s.awaited() && time.Now().Before(until); {
		time.Sleep(recheckRowsEvery)
	}
	return rows, err
}
