package playback

import (
	"context"
	"errors"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/base/span"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// Deleted returns those of the spans over [from, to) that retention has deleted in every region. The cluster file cannot
// tell, since a hold or a longer retention may have come too late. It reads from each span, so the range should be short.
func (r *Reader) Deleted(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (deleted span.Map[struct{}], err error) {
	oldest, err := r.own.Oldest(ctx, ch)
	for slot := object.SpanStart(ch, r.span, from); err == nil && slot < min(to, oldest); {
		end, start := object.SpanEnd(ch, r.span, slot, 1), slot
		_, err = shelf.First(ctx, r.others().After(r.own), func(ctx context.Context, s *shelf.Shelf) ([]byte, error) {
			x, err := s.IndexOver(ctx, ch, start, start)
			if err != nil || x.Blank() {
				return nil, err
			}
			b, err := blob.Read(ctx, s, object.TrackKey(ch, 0, x.From, x.To), 0, 1)
			return b, s.Explain(ctx, ch, start, err)
		})
		if errors.Is(err, shelf.ErrExpired) {
			deleted.Set(start, end, struct{}{})
		}
		if slot = end; shelf.Lacking(err) {
			err = nil
		}
	}
	return deleted, err
}
