package playback

import (
	"context"

	"lockstep/internal/archive/blob"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Own returns the region's own archive.
func (r *Reader) Own() blob.Reader { return r.own }

// DecidedEnd returns the slot at which the stores ended a channel, if any archive has a note of that.
func (r *Reader) DecidedEnd(ctx context.Context, ch *config.Channel) (timeline.Slot, bool) {
	return r.others().After(r.own).DecidedEnd(ctx, ch)
}

// LastPeriod returns the note of an ended channel's last Period, from any archive.
func (r *Reader) LastPeriod(ctx context.Context, ch *config.Channel) (outcome.Bookmark, error) {
	return r.others().After(r.own).LastPeriod(ctx, ch)
}
