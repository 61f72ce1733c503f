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

// Deleted returns those of the spans over [from, to) that retention has deleted in every region, whole or in part. The cluster
// file cannot tell, since a hold or a longer retention may have come too late. It reads from each span, so the range should be short.
func (r *Reader) Deleted(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (deleted span.Map[struct{}], err error) {
	oldest, err := r.own.Oldest(ctx, ch)
	for slot := object.SpanStart(ch, r.span, from); err == nil && slot < min(to, oldest); {
		end, start := object.SpanEnd(ch, r.span, slot, 1), slot
		_, err = shelf.First(ctx, r.others().After(r.own), func(ctx context.Context, s *shelf.Shelf) ([]byte, error) {
			x, err := s.IndexOver(ctx, ch, start, start)
			if err != nil || x.Blank() {
				return nil, err
			}
			return nil, s.Explain(ctx, ch, start, hasMedia(ctx, s, ch, x))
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

// hasMedia returns nil if a shelf has a span's objects. One stands for all, unless only some may have come back.
func hasMedia(ctx context.Context, s *shelf.Shelf, ch *config.Channel, x *object.Index) error {
	probe := func(track int) error {
		_, err := blob.Read(ctx, s, object.TrackKey(ch, track, x.From, x.To), 0, 1)
		return err
	}
	if err := probe(0); err != nil {
		return err
	}
	emptied, err := s.Emptied(ctx, ch, x.From)
	for track := 1; emptied && err == nil && track < x.Tracks(); track++ {
		err = probe(track)
	}
	return err
}
