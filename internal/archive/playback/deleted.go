package playback

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	markWithin   = time.Second            // for any region to say how far its retention has come
	markLate     = 100 * time.Millisecond // then reading the spans here may be quicker than waiting for every region
	probesAtOnce = 16
)

var (
	errSlowMark = errors.New("the archives are too slow to show a span")
	errUnread   = errors.New("this region's archive has shown no span")
)

// Deleted returns those of the spans over [from, to) that retention has deleted in every region, whole or in part. The cluster
// file cannot tell, since a hold or a longer retention may have come too late. A span is doubted if it has expired in some region,
// none has shown it, and one only lacks it or has not answered by the end of ctx. If no archive answers at all, the whole
// range is doubted, with an error. An error also comes with doubts that rest only on this region's archive not answering.
// It reads from each span, so the range should be short.
func (r *Reader) Deleted(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (deleted, doubted span.Map[struct{}], err error) {
	all, began := r.others().After(r.own), timeline.Mono()
	asking, cancel := context.WithTimeout(ctx, markWithin)
	defer cancel()
	mark := func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) { return s.Oldest(ctx, ch) }
	var marks map[string]timeline.Slot
	marked := make(chan struct{})
	go func() {
		defer close(marked)
		marks, _ = reader.Each(asking, all, mark) // a silent region shows no expiry
	}()
	oldest, err := reader.First(ctx, all, mark)
	if err != nil {
		doubted.Set(from, to, struct{}{})
		return nil, doubted, err
	} else if timeline.Mono()-began > markWithin {
		return nil, nil, errSlowMark
	}
	var (
		probes               errgroup.Group
		mu                   sync.Mutex
		lacksSome, showsSome atomic.Bool        // this region's archive
		unread               span.Map[struct{}] // above the first mark
		firstMark            = oldest
	)
	probes.SetLimit(probesAtOnce)
	slot := object.SpanStart(ch, r.span, from)
	probeBelow := func(oldest timeline.Slot) {
		for slot < min(to, oldest) {
			start, end := slot, object.SpanEnd(ch, r.span, slot, 1)
			slot = end
			probes.Go(func() error {
				_, err := reader.First(ctx, all, func(ctx context.Context, s *reader.Reader) (struct{}, error) {
					err := shows(ctx, s, ch, start)
					if s == r.own && reader.Lacking(err) {
						lacksSome.Store(true)
					} else if s == r.own && err == nil {
						showsSome.Store(true)
					}
					return struct{}{}, err
				})
				mu.Lock()
				defer mu.Unlock()
				if errors.Is(err, reader.ErrExpired) {
					deleted.Set(start, end, struct{}{})
				} else if start >= firstMark && err != nil && !reader.Lacking(err) {
					unread.Set(start, end, struct{}{})
				} else if errors.Is(err, reader.ErrNotArchived) || err != nil && !reader.Lacking(err) {
					doubted.Set(start, end, struct{}{})
				}
				return nil
			})
		}
	}
	// The first mark may be a new archive's, which has none. What lies below it does not wait for the others.
	if probeBelow(oldest); slot < to && !r.showsSooner(asking, ch, slot, to, marked) {
		<-marked
		for _, oldest := range marks {
			probeBelow(oldest)
		}
	}
	// Another region's shorter retention, and reads that failed, say nothing against an archive that shows some spans and lacks none.
	if err = probes.Wait(); len(unread) == 0 || showsSome.Load() && !lacksSome.Load() {
		return deleted, doubted, err
	}
	if !lacksSome.Load() && len(deleted)+len(doubted) == 0 {
		err = errUnread
	}
	for _, late := range unread {
		doubted.Set(late.From, late.To, struct{}{})
	}
	return deleted, doubted, err
}

// showsSooner reports whether this region's archive shows every span over [from, to) before marked is closed, which spares
// the wait for a region that hangs.
func (r *Reader) showsSooner(ctx context.Context, ch *config.Channel, from, to timeline.Slot, marked <-chan struct{}) bool {
	select {
	case <-marked:
		return false
	case <-time.After(markLate):
	}
	shown := make(chan bool, 1)
	go func() {
		for from < to && shows(ctx, r.own, ch, from) == nil {
			from = object.SpanEnd(ch, r.span, from, 1)
		}
		shown <- from >= to
	}()
	select {
	case <-marked:
		return false
	case all := <-shown:
		return all
	}
}

// shows returns nil if a reader has the span at from.
func shows(ctx context.Context, s *reader.Reader, ch *config.Channel, from timeline.Slot) error {
	x, err := s.IndexOver(ctx, ch, from, from)
	if err != nil || x.Blank() {
		return err
	}
	if err = s.Explain(ctx, ch, from, hasMedia(ctx, s, ch, x)); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	// Retention has not been here, so a missing object is a hole, which must not hide the other tracks.
	if emptied, failed := s.Emptied(ctx, ch, x.From); emptied || failed != nil {
		return cmp.Or(failed, err)
	}
	for track := 1; errors.Is(err, blob.ErrNotFound) && track < x.Tracks(); track++ {
		err = hasTrack(ctx, s, ch, x, track)
	}
	return err
}

func hasTrack(ctx context.Context, s *reader.Reader, ch *config.Channel, x *object.Index, track int) error {
	_, err := blob.Read(ctx, s, object.TrackKey(ch, track, x.From, x.To), 0, 1)
	return err
}

// hasMedia returns nil if a reader has a span's objects. One stands for all, unless only some may have come back.
// Its two reads go at once, so that a reader that gives its mark within markWithin shows a whole span in three times that.
func hasMedia(ctx context.Context, s *reader.Reader, ch *config.Channel, x *object.Index) error {
	var first errgroup.Group
	first.Go(func() error { return hasTrack(ctx, s, ch, x, 0) })
	emptied, err := s.Emptied(ctx, ch, x.From)
	if err := first.Wait(); err != nil {
		return err
	}
	for track := 1; emptied && err == nil && track < x.Tracks(); track++ {
		err = hasTrack(ctx, s, ch, x, track)
	}
	return err
}
