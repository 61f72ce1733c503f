package reader

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Init reads an init segment from whichever region delivers it.
func (set Set) Init(ctx context.Context, ch *config.Channel, track int, digest outcome.Digest) ([]byte, error) {
	return First(ctx, set, func(ctx context.Context, s *Reader) ([]byte, error) { return s.Init(ctx, ch, track, digest) })
}

// InitFor is Init in place of a reader's own. After a recovery regions may differ on a track's first, so it
// takes only one that fits what is left of the reader's.
func (set Set) InitFor(ctx context.Context, own *Reader, ch *config.Channel, track int, digest outcome.Digest) ([]byte, error) {
	fits, known := own.FitsFirstInit(ctx, ch, track)
	return First(ctx, set, func(ctx context.Context, s *Reader) ([]byte, error) {
		init, err := s.Init(ctx, ch, track, digest)
		if err == nil && digest.IsZero() && known && !fits(init) {
			return nil, fmt.Errorf("%w: it fits neither this archive's copy nor its checksum; delete both to take it", object.ErrDamaged)
		}
		return init, err
	})
}

// Segment reads a segment from whichever region delivers it.
func (set Set) Segment(ctx context.Context, ch *config.Channel, x *object.Index, track int, seg object.Segment) ([]byte, error) {
	return First(ctx, set, func(ctx context.Context, s *Reader) ([]byte, error) { return s.Segment(ctx, ch, x, track, seg) })
}

// Indexes returns the index over a slot from each region that has it whole, and why any were silent.
func (set Set) Indexes(ctx context.Context, ch *config.Channel, slot timeline.Slot) (map[string]*object.Index, error) {
	found, silent := Each(ctx, set, func(ctx context.Context, s *Reader) (*object.Index, error) {
		x, err := s.IndexFrom(ctx, ch, slot)
		if isVerdict(err) {
			return nil, nil
		}
		return x, err
	})
	maps.DeleteFunc(found, func(_ string, x *object.Index) bool { return x == nil })
	return found, silent
}

// IndexesIn returns, in order, the first slots of a reader's indexes that start in [from, to). The last one before
// them comes too, since a run of gaps may reach in from there.
func (s *Reader) IndexesIn(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (starts []timeline.Slot, err error) {
	for atMost := to - 1; ; atMost = starts[len(starts)-1] - 1 {
		page, err := s.Slots(ctx, object.Indexes(ch), atMost, blob.MaxList)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(page, func(n timeline.Slot) bool { return n <= from }); i >= 0 {
			page = page[:i+1]
		}
		if starts = append(starts, page...); len(page) < blob.MaxList || page[len(page)-1] <= from {
			slices.Reverse(starts)
			return starts, nil
		}
	}
}

// IndexesIn is Reader.IndexesIn over every region that answers, and says why any were silent.
func (set Set) IndexesIn(ctx context.Context, ch *config.Channel, from, to timeline.Slot) ([]timeline.Slot, error) {
	found, silent := Each(ctx, set, func(ctx context.Context, s *Reader) ([]timeline.Slot, error) { return s.IndexesIn(ctx, ch, from, to) })
	starts := slices.Concat(slices.Collect(maps.Values(found))...)
	slices.Sort(starts)
	return slices.Compact(starts), silent
}
