package playback

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/base/span"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

const (
	markWithin   = time.Second // for any region to say how far its retention has come
	probesAtOnce = 16
)

// Deleted returns those of the spans over [from, to) that retention has deleted in every region, whole or in part. The cluster
// file cannot tell, since a hold or a longer retention may have come too late. A span is doubted if it has expired, no region
// has shown it, and one has not answered by the end of ctx. It reads from each span, so the range should be short.
func (r *Reader) Deleted(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (deleted, doubted span.Map[struct{}], err error) {
	all := r.others().After(r.own)
	asking, cancel := context.WithTimeout(ctx, markWithin)
	defer cancel()
	oldest, err := shelf.First(asking, all, func(ctx context.Context, s *shelf.Shelf) (timeline.Slot, error) { return s.Oldest(ctx, ch) })
	if err != nil {
		return nil, nil, err
	}
	var (
		probes errgroup.Group
		mu     sync.Mutex
	)
	probes.SetLimit(probesAtOnce)
	for slot := object.SpanStart(ch, r.span, from); slot < min(to, oldest); {
		start, end := slot, object.SpanEnd(ch, r.span, slot, 1)
		slot = end
		probes.Go(func() error {
			_, err := shelf.First(ctx, all, func(ctx context.Context, s *shelf.Shelf) (*object.Index, error) {
				x, err := s.IndexOver(ctx, ch, start, start)
				if err != nil || x.Blank() {
					return x, err
				}
				return x, s.Explain(ctx, ch, start, hasMedia(ctx, s, ch, x))
			})
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, shelf.ErrExpired) {
				deleted.Set(start, end, struct{}{})
			} else if err != nil && !shelf.Lacking(err) {
				doubted.Set(start, end, struct{}{})
			}
			return nil
		})
	}
	err = probes.Wait()
	return deleted, doubted, err
}

// hasMedia returns nil if a shelf has a span's objects. One stands for all, unless only some may have come back.
// Its two reads go at once, so that a shelf that gives its mark within markWithin shows a whole span in three times that.
func hasMedia(ctx context.Context, s *shelf.Shelf, ch *config.Channel, x *object.Index) error {
	probe := func(track int) error {
		_, err := blob.Read(ctx, s, object.TrackKey(ch, track, x.From, x.To), 0, 1)
		return err
	}
	var first errgroup.Group
	first.Go(func() error { return probe(0) })
	emptied, err := s.Emptied(ctx, ch, x.From)
	if err := first.Wait(); err != nil {
		return err
	}
	for track := 1; emptied && err == nil && track < x.Tracks(); track++ {
		err = probe(track)
	}
	return err
}
