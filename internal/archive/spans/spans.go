// Package spans is a real archive as a worker sees it: whole spans that can be listed, made whole, erased and deleted.
// It decides nothing, and writes no note. So a full disk, which takes no write, can still be deleted from.
package spans

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/worker"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

// Going over a takedown reads all its bytes. That is done again after a pause that doubles, up to this.
const maxErasePause = 24 * time.Hour

// Archive is the worker.Archive of one Worker.
type Archive struct {
	repair.Repairer
	// Inits has, by track, the keys of the init segments that listings have come upon. Whoever checks them clears it.
	Inits map[int][]string

	erasures map[config.Takedown]erasure
	sweep    *sweep // nil between two
}

// erasure is when a takedown was first erased, and is next due, by timeline.Mono.
type erasure struct{ first, next time.Duration }

// List implements worker.Archive.
func (a *Archive) List(ctx context.Context, g reconcile.Grid, from timeline.Slot) (worker.Page, error) {
	l, err := list(ctx, a.Own, g, from)
	a.Inits = l.inits
	return l.page, err
}

// Ensure implements worker.Archive.
func (a *Archive) Ensure(ctx context.Context, g reconcile.Grid, from timeline.Slot) (timeline.Slot, error) {
	ch := g.Channel
	x, err := a.ownIndex(ctx, ch, from)
	prior := record.Indexed
	if err != nil {
		return from, err
	} else if x == nil {
		prior = record.Unindexed
		if x, err = a.FindIndex(ctx, ch, from); err != nil {
			return a.withoutIndex(ctx, g, from, err)
		}
	}
	if err := a.Contradiction(ch, x); err != nil {
		return x.To, err
	}
	if a.sweep != nil {
		a.sweep.keep(x) // which it may have passed
	}
	var lacking, unavailable error
	err = a.Objects(ctx, ch, x, prior, func(cause error) error {
		storesLackIt := !a.Live.Stored(ch).Overlaps(x.From, x.To) || errors.Is(cause, segments.ErrNotHeld)
		if reader.Lacking(cause) && storesLackIt {
			lacking = cause
		} else {
			unavailable = cause
		}
		return nil
	})
	if err == nil && unavailable != nil {
		return x.To, fmt.Errorf("%w: %w", worker.ErrUnavailable, unavailable)
	}
	if err == nil && x.Blank() && x.To <= a.Live.LowWatermark(ch) {
		err = a.copyFirstInits(ctx, ch)
	}
	if err == nil && prior == record.Unindexed { // also without a lost track, so that the others can be served
		err = blob.Write(ctx, a.Store.Replace, object.Indexes(ch).Key(x.From), x.Encode())
		if err == nil {
			a.Repaired.Indexes.Add(1)
		}
	}
	if err == nil && lacking != nil {
		return x.To, fmt.Errorf("%w: %w", worker.ErrNowhere, lacking)
	}
	return x.To, err
}

// copyFirstInits gets those that can be had. A playlist of gaps names them, though no index does, and a hold may keep nothing else.
func (a *Archive) copyFirstInits(ctx context.Context, ch *config.Channel) error {
	for track := range ch.Tracks {
		_, err := a.CheckInit(ctx, ch, track, outcome.Digest{})
		if err != nil && !errors.As(err, new(record.Unobtainable)) {
			return err
		}
	}
	return nil
}

// ownIndex returns the index over a slot, less any gaps before it. It is nil if the archive has none that is whole.
func (a *Archive) ownIndex(ctx context.Context, ch *config.Channel, from timeline.Slot) (*object.Index, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	x, err := a.Own.IndexFrom(ctx, ch, from)
	if reader.NeedsRewrite(err) {
		return nil, nil
	}
	return x, err
}

// withoutIndex says why no index of a span can be had, and how far the same is true.
func (a *Archive) withoutIndex(ctx context.Context, g reconcile.Grid, from timeline.Slot, cause error) (timeline.Slot, error) {
	_, to := g.SpanAt(from)
	stored := a.Live.Stored(g.Channel).Minus(reconcile.Range(0, from))
	if _, decided := a.Live.Rows(g.Channel, from, to); decided {
		return min(stored.FirstMissing(from), g.Channel.End), worker.ErrUnsettled // where later gaps are cut depends on this one
	}
	theirs, silent := reader.Each(ctx, a.Others().After(a.Own), func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) {
		return following(ctx, s, g, from)
	})
	next := g.Channel.End
	for _, slot := range theirs {
		next = min(next, slot)
	}
	if stored.Overlaps(from, to) {
		return min(next, stored[1]), fmt.Errorf("%w: no store has given its outcomes: %w", worker.ErrUnavailable, cause)
	}
	if len(stored) > 0 {
		next = min(next, stored[0])
	}
	next = object.SpanStart(g.Channel, g.Span, next)
	if silent != nil || !reader.Lacking(cause) {
		return next, fmt.Errorf("%w: %w", worker.ErrUnavailable, errors.Join(cause, silent))
	}
	return next, fmt.Errorf("%w: %w", worker.ErrNowhere, cause)
}

// Erase implements worker.Archive.
func (a *Archive) Erase(ctx context.Context, g reconcile.Grid, from, to timeline.Slot) error {
	if a.erasures == nil {
		a.erasures = map[config.Takedown]erasure{}
	}
	for _, takedown := range a.Takedowns().Of(g.Channel.Name) {
		now := timeline.Mono()
		e, before := a.erasures[takedown]
		if before && now < e.next || !g.Over(takedown.Slots(g.Channel)).Overlaps(from, to) {
			continue
		}
		first, end := takedown.Slots(g.Channel)
		_, lateErr := late.Delete(ctx, a.Store, g.Channel, first, end)
		_, err := a.Repairer.Erase(ctx, g.Channel, takedown)
		if err = errors.Join(lateErr, err); err != nil {
			return err
		}
		if !before {
			e.first = now
		}
		a.erasures[takedown] = erasure{e.first, now + min(now-e.first, maxErasePause)}
	}
	return nil
}

// Lacks implements worker.Archive. An index is written after its span's objects, so it stands for them.
func (a *Archive) Lacks(ctx context.Context, g reconcile.Grid, region string, from, to timeline.Slot) (lacks bool, next timeline.Slot, err error) {
	ch, theirs := g.Channel, a.Others().Only(func(other string) bool { return other == region })
	_, next = g.SpanAt(from)
	own, err := a.ownIndex(ctx, ch, from)
	if err != nil {
		return false, next, err
	}
	x, err := reader.First(ctx, theirs, func(ctx context.Context, s *reader.Reader) (*object.Index, error) { return s.IndexFrom(ctx, ch, from) })
	switch {
	case err == nil:
		next = max(next, min(x.To, to))
	case !reader.Lacking(err):
		return false, next, err
	case own != nil:
		return true, next, nil
	}
	lacks, err = late.AnyLacking(ctx, a.Store, theirs, ch, from, next)
	return lacks, next, err
}

// Delete implements worker.Archive. The index goes first, so that no span is listed that has lost an object.
// The channel's newest stays, since it is where recording resumes and what a recovery goes by.
func (a *Archive) Delete(ctx context.Context, g reconcile.Grid, from timeline.Slot, unwanted reconcile.Slots) (timeline.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	ch := g.Channel
	first, end := g.SpanAt(from)
	x, err := a.Own.IndexOver(ctx, ch, from, from)
	if err == nil {
		first, end = x.From, x.To
	} else if reader.NeedsRewrite(err) {
		x = nil
	} else {
		return from, err
	}
	for lateFrom, lateTo := range reconcile.Range(first, end).Intersect(unwanted).Ranges() {
		if _, err := late.Delete(ctx, a.Store, ch, lateFrom, lateTo); err != nil {
			return from, err
		}
	}
	if !reconcile.Range(first, end).Within(unwanted) {
		return end, worker.ErrStillNeeded
	}
	newest, _, err := a.Own.Last(ctx, object.Indexes(ch), object.MaxSlot)
	if err != nil {
		return from, err
	}
	isNewest := x != nil && first == newest
	keys, err := a.trackKeys(ctx, g, from, x, isNewest)
	if !isNewest {
		keys = append([]string{object.Indexes(ch).Key(first)}, keys...)
	}
	for i := 0; err == nil && i < len(keys); i++ {
		err = a.Store.Delete(ctx, keys[i])
	}
	if err == nil && len(keys) == 0 {
		err = worker.ErrStillNeeded
	}
	if err == nil {
		_ = a.stepSweep(ctx, ch, first, end, newest, unwanted) // it goes on with the next span, and the scrub reports what cannot be read
	}
	return end, err
}

// trackKeys names the track objects of the span at from. With no index, or with look, it lists them.
func (a *Archive) trackKeys(ctx context.Context, g reconcile.Grid, from timeline.Slot, x *object.Index, look bool) (keys []string, err error) {
	ch := g.Channel
	if x != nil && !look {
		for track := 0; track < x.Tracks() && !x.Blank(); track++ {
			keys = append(keys, object.TrackKey(ch, track, x.From, x.To))
		}
		return keys, nil
	}
	for track := range ch.Tracks {
		listed, err := a.Store.List(ctx, object.TrackDir(ch, track), object.TracksFrom(ch, track, from), 1)
		if err != nil {
			return nil, err
		}
		for _, key := range listed {
			if first, _, ok := object.TrackSlots(ch, track, key); ok && first == from {
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}
