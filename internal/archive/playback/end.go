package playback

import (
	"context"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Own returns the region's own archive.
func (r *Reader) Own() blob.Reader { return r.own }

// DecidedEnd returns the slot at which the stores ended a channel. That differs from the plan's end only if they had missed a
// change to it, so the plan's stands if no archive can tell.
func (r *Reader) DecidedEnd(ctx context.Context, ch *config.Channel) timeline.Slot {
	end, err := r.own.End(ctx, ch)
	if err == nil {
		return end
	}
	theirs, _ := reader.Each(ctx, r.others(), func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) { return s.End(ctx, ch) })
	for _, end := range theirs {
		return end
	}
	return ch.End
}
