package record

import (
	"context"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// DecidedEnd is that of reader.Set. If this archive has lost its note of the end, it gets that back, with the last Period's.
func (w *Writer) DecidedEnd(ctx context.Context, ch *config.Channel) timeline.Slot {
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	_, own := w.Own.End(ctx, ch)
	end, noted := w.Others().After(w.Own).DecidedEnd(ctx, ch)
	if noted && reader.NeedsRewrite(own) {
		w.copyLastPeriod(ctx, ch)
		_ = blob.Write(ctx, w.Store.Replace, object.EndKey(ch), object.EndNote(end)) // the next call tries again
	}
	return end
}

// copyLastPeriod takes the note of an ended channel's last Period from another region, and reports whether it could.
// None may have one, and packagers read any region's, so it does not wait long for one that is silent.
func (w *Writer) copyLastPeriod(ctx context.Context, ch *config.Channel) bool {
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	mark, err := w.Others().LastPeriod(asking, ch)
	return err == nil && blob.Write(ctx, w.Store.Replace, object.LastPeriodKey(ch), object.LastPeriodNote(mark)) == nil
}
