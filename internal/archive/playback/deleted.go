package playback

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const probesAtOnce = 16

// KeptFrom returns the slot below which no region keeps a channel, but for holds. It never waits.
func (r *Reader) KeptFrom(ch *config.Channel) timeline.Slot {
	offered := r.offerOf(ch).offered
	if !offered.Overlaps(ch.End-1, ch.End) {
		return ch.End
	}
	return offered[len(offered)-2]
}

// Held reports whether some region keeps each of the slots [from, to), which may be a channel's segments or its parts. It never waits.
func (r *Reader) Held(ch *config.Channel, from, to timeline.Slot) bool {
	return reconcile.Range(from, to).Within(r.offerOf(ch).offered)
}

// explain turns the word of every region that it lacks a slot into ErrExpired, unless some region owes it.
func (r *Reader) explain(ctx context.Context, ch *config.Channel, o offer, slot timeline.Slot, err error) error {
	if !errors.Is(err, reader.ErrNotArchived) {
		return err
	}
	if r.expired(ctx, ch, o).Overlaps(slot, slot+1) {
		return reader.ErrExpired
	}
	return fmt.Errorf("%w: it is %s", err, reconcile.Explain(reconcile.Grid{Channel: ch, Span: r.span}, o.terms, slot))
}

// expired returns the spans that no region owes. Until there is a catalog, it goes by the marks of earlier releases.
func (r *Reader) expired(ctx context.Context, ch *config.Channel, o offer) reconcile.Slots {
	if len(o.terms.Duties) > 0 {
		return reconcile.Range(ch.First, ch.End).Minus(o.unexpired)
	}
	below, err := upgrade.ExpiredBelow(ctx, r.own, ch)
	if err != nil || below == ch.First {
		return nil
	}
	theirs, _ := reader.Each(ctx, r.others(), func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) {
		return upgrade.ExpiredBelow(ctx, s, ch)
	}) // a silent region is silent about the span too, so nothing is called gone
	for _, mark := range theirs {
		below = min(below, mark)
	}
	return reconcile.Range(ch.First, below)
}

// Deleted returns those of the spans over [from, to) that have expired, and that no region both wants and has whole. It is for
// slots whose outcomes come from the stores, which keep an ended channel's last ones for good. A span is doubted if it has
// expired and is wanted again, as after a late hold, and a region that may have it gives no answer. Only such spans are read.
func (r *Reader) Deleted(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (deleted, doubted reconcile.Slots) {
	o, grid := r.offerOf(ch), reconcile.Grid{Channel: ch, Span: r.span}
	expired := grid.Over(from, to).Intersect(r.expired(ctx, ch, o))
	deleted = expired.Minus(o.offered)

	var (
		probes errgroup.Group
		mu     sync.Mutex
	)
	probes.SetLimit(probesAtOnce)
	for rest := expired.Intersect(o.offered); len(rest) > 0; {
		one := reconcile.Range(grid.SpanAt(rest[0]))
		rest = rest.Minus(one)
		probes.Go(func() error {
			_, err := reader.First(ctx, r.others().After(r.own), func(ctx context.Context, s *reader.Reader) (*object.Index, error) {
				return wholeIndex(ctx, s, ch, one[0], one[0])
			})
			mu.Lock()
			defer mu.Unlock()
			if reader.Lacking(err) {
				deleted = deleted.Union(one)
			} else if err != nil {
				doubted = doubted.Union(one)
			}
			return nil
		})
	}
	_ = probes.Wait() // none fails
	return deleted, doubted
}

// wholeIndex is Reader.IndexOver, but fails unless the same archive has every track object of the span.
func wholeIndex(ctx context.Context, s *reader.Reader, ch *config.Channel, slot, guess timeline.Slot) (*object.Index, error) {
	x, err := s.IndexOver(ctx, ch, slot, guess)
	if err != nil || x.Blank() {
		return x, err
	}
	var reads errgroup.Group
	for track := range x.Tracks() {
		reads.Go(func() error {
			_, err := blob.Read(ctx, s, object.TrackKey(ch, track, x.From, x.To), 0, 1)
			return err
		})
	}
	return x, reads.Wait()
}
