package record

import (
	"context"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// DecidedEnd is that of reader.Set. If this archive has lost its note of the end, it gets it back.
func (w *Writer) DecidedEnd(ctx context.Context, ch *config.Channel) timeline.Slot {
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	_, own := w.Own.End(ctx, ch)
	end, noted := w.Others().After(w.Own).DecidedEnd(ctx, ch)
	if noted && reader.NeedsRewrite(own) {
		_ = blob.Write(ctx, w.Store.Replace, object.EndKey(ch), object.EndNote(end)) // the next call tries again
	}
	return end
}
