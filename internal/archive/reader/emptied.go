package reader

import (
	"context"
	"maps"
	"slices"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Emptied reports whether the span at from is marked as having lost objects to retention.
func (s *Reader) Emptied(ctx context.Context, ch *config.Channel, from timeline.Slot) (bool, error) {
	last, found, err := s.Last(ctx, object.Emptied(ch), from)
	return found && last == from, err
}

// Emptied is Shelf.Emptied for any region that answers, and says why any were silent. One mark is enough, since a
// new archive copies the bare index, and a region takes its mark off once it has got the objects back from anywhere.
func (set Set) Emptied(ctx context.Context, ch *config.Channel, from timeline.Slot) (emptied bool, silent error) {
	marks, silent := Each(ctx, set, func(ctx context.Context, s *Reader) (bool, error) { return s.Emptied(ctx, ch, from) })
	return slices.Contains(slices.Collect(maps.Values(marks)), true), silent
}
