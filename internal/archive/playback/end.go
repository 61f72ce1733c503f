package playback

import (
	"context"

	"lockstep/internal/archive/blob"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Own returns the region's own archive.
func (r *Reader) Own() blob.Reader { return r.own }

// DecidedEnd is that of reader.Set.
func (r *Reader) DecidedEnd(ctx context.Context, ch *config.Channel) timeline.Slot {
	end, _ := r.others().After(r.own).DecidedEnd(ctx, ch)
	return end
}
