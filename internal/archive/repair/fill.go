package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// newestSpans is more than a packager writes between its archive being wiped and its noticing.
const newestSpans = 32

// Filler goes over the part of one channel's chain that is marked as having holes, oldest first, and
// moves the mark up behind it. The mark stops at a hole that holds the archive back, and the Filler goes on.
type Filler struct {
	Repairer
	Chain *record.Chain

	begun    bool
	at       timeline.Slot // how far this pass has come
	obstacle error         // the first hole of this pass that holds the archive back
}

// Step fills one window, and reports whether the pass goes on. The last step of a pass returns what
// still holds the archive back. Slots below unwanted are not copied: retention would delete them.
func (f *Filler) Step(ctx context.Context, ch *config.Channel, unwanted timeline.Slot) (more bool, err error) {
	over, _ := f.Chain.Extent()
	if f.at < over.Filled || f.obstacle == nil { // the mark may also have gone back
		f.at, f.obstacle = over.Filled, nil
	}
	if !f.begun {
		if err := f.checkNewestInits(ctx, ch, over.End); err != nil {
			return false, err
		}
		f.begun = true
	}
	if unwanted = min(unwanted, over.End, f.Live.LowWatermark(ch)); f.at < unwanted {
		if err := expire.Mark(ctx, f.Store, ch, unwanted); err != nil {
			return false, err
		}
		if err := f.passOver(ctx, ch, window{f.at, unwanted}); err != nil {
			return false, err
		}
		f.at = unwanted
	}
	w := f.windowAt(ch, f.at, over.End)
	var lacking []timeline.Slot
	for track := indexes; track < len(ch.Tracks) && w.from < w.to; track++ {
		some, _, err := f.survey(ctx, ch, track, w)
		if err != nil {
			return false, err
		}
		lacking = append(lacking, some...)
	}
	slices.Sort(lacking)
	wasClear, clearTo := f.obstacle == nil, w.to
	var expired []window
	seen := func(from timeline.Slot, p passage) {
		if p.expired {
			expired = append(expired, window{from, p.next})
		}
		if wasClear && p.hole != nil && !p.final && from < clearTo {
			f.obstacle, clearTo = p.hole, from
		}
	}
	next, err := f.walk(ctx, ch, slices.Compact(lacking), over.End, seen)
	// The stores will free what is reported, so there a name in a listing is not proof enough.
	for from := max(w.from, f.Live.LowWatermark(ch)); err == nil && wasClear && from < clearTo; {
		from, err = f.walk(ctx, ch, []timeline.Slot{from}, over.End, seen)
		from = max(from, f.Live.LowWatermark(ch))
	}
	for i := 0; err == nil && i < len(expired); i++ {
		unhindered := f.obstacle == nil
		if err = f.passOver(ctx, ch, expired[i]); unhindered && f.obstacle != nil {
			clearTo = expired[i].from
		}
	}
	if err != nil {
		return false, err
	}
	if f.at = min(max(next, w.to, f.at), over.End); f.obstacle == nil {
		clearTo = f.at
	}
	if wasClear {
		if err := f.Chain.Fill(ctx, ch, over, clearTo); err != nil {
			return false, err
		}
	}
	if f.at < over.End {
		return true, nil
	}
	obstacle := f.obstacle
	if f.at, f.obstacle = 0, nil; obstacle != nil {
		if err := f.Chain.Reread(ctx, ch); err != nil {
			return false, err
		}
	}
	return false, obstacle
}

// passOver copies what is wanted of slots that are marked as expired: the holds, and whatever else a region has inside
// the retention. A hold that a silent region may have is an obstacle.
func (f *Filler) passOver(ctx context.Context, ch *config.Channel, expired window) error {
	warden := &Warden{Repairer: f.Repairer}
	for _, held := range object.HeldBy(ch, f.Span, ch.Holds).Within(expired.from, expired.to) {
		for from, to := max(held.From, expired.from), min(held.To, expired.to); from < to; {
			w := f.windowAt(ch, from, to)
			if err := warden.check(ctx, ch, w); err != nil {
				return err
			}
			from = w.to
		}
	}
	if f.obstacle == nil && warden.silence != nil {
		f.obstacle = fmt.Errorf("what is held cannot be copied: %w", warden.silence)
	}
	from := max(expired.from, f.Wanted(ch))
	for gleaner := (&Gleaner{Repairer: f.Repairer, at: expired.to}); gleaner.at > from; {
		if err := gleaner.Step(ctx, ch, from, expired.to); err != nil {
			return err
		}
	}
	return nil
}

// checkNewestInits covers spans that were written just after a wipe, by a packager that took their init
// segments to be there. No listing would show that they lack them.
func (f *Filler) checkNewestInits(ctx context.Context, ch *config.Channel, end timeline.Slot) error {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	newest, err := f.Own.Slots(ctx, object.Indexes(ch), end-1, newestSpans)
	for _, from := range newest {
		x, err := f.Own.IndexAt(ctx, ch, from)
		for track := 0; err == nil && track < x.Tracks(); track++ {
			if err = f.EnsureInits(ctx, ch, track, x, false); errors.As(err, new(record.Unobtainable)) {
				err = nil // the scrub keeps trying, and reports it
			}
		}
		if err != nil && !reader.NeedsRewrite(err) {
			return err
		}
	}
	return err
}
