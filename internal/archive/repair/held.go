package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Warden is the Scrub of what holds keep behind the retention. There a missing object counts as expired, and
// may well be: a hold can come too late. So it wants only the spans of which some region has an index, or
// this one a track object. What is left of a span that is marked as emptied shows nothing.
type Warden struct {
	Repairer

	silence error // of a region that may have more, and is asked again next lap
	gleans  bool  // it works for a Gleaner, which has no use for an index without its objects

	hasInits bool // see firstInits

	at    timeline.Slot // where the next window starts
	hole  error         // the first of this lap
	known error         // the first of the last lap
}

// Hole returns what is known to be missing for good, or nil.
func (w *Warden) Hole() error { return w.known }

// Step checks one window of the channel's holds. It costs nothing if there are none.
func (w *Warden) Step(ctx context.Context, ch *config.Channel) error {
	held := object.HeldBy(ch, w.Span, ch.Holds)
	if len(held) == 0 {
		w.known = nil
		return nil
	}
	oldest, err := w.oldest(ctx, ch)
	if err != nil {
		return err
	}
	if ahead := held.Within(w.at, oldest); w.at < oldest && len(ahead) > 0 {
		next := w.windowAt(ch, max(w.at, ahead[0].From), min(ahead[0].To, oldest))
		if err := w.check(ctx, ch, next); err != nil {
			return err
		}
		w.at, w.hasInits = next.to, w.hasInits || w.firstInits(ctx, ch)
	}
	if w.at >= oldest || len(held.Within(w.at, oldest)) == 0 {
		w.at, w.known, w.hole, w.silence = 0, w.hole, nil, nil
	}
	return nil
}

// firstInits reports whether the archive has each track's first init segment, or nobody has. A hold that is all gaps needs
// them for its playlists, though no index names them.
func (w *Warden) firstInits(ctx context.Context, ch *config.Channel) bool {
	for track := range ch.Tracks {
		if _, err := w.CheckInit(ctx, ch, track, outcome.Digest{}); err != nil && !reader.Lacking(err) {
			return false
		}
	}
	return true
}

func (w *Warden) check(ctx context.Context, ch *config.Channel, over window) error {
	wanted, silent := w.Others().After(w.Own).IndexesIn(ctx, ch, over.from, over.to)
	w.silence = cmp.Or(w.silence, silent)
	var lacking []timeline.Slot
	for track := indexes; track < len(ch.Tracks); track++ {
		some, keys, err := w.survey(ctx, ch, track, over)
		if err != nil {
			return err
		}
		lacking = append(lacking, some...)
		for from := over.from; track != indexes && from < over.to; from = object.SpanEnd(ch, w.Span, from, 1) {
			if _, listed := objectAt(keys, ch, track, from); listed {
				wanted = append(wanted, from)
			}
		}
	}
	slices.Sort(wanted)
	for _, from := range slices.Compact(wanted) {
		if from < over.from || slices.Contains(lacking, from) {
			if err := w.restore(ctx, ch, from, over); err != nil {
				return err
			}
		}
	}
	return w.regain(ctx, ch, over, lacking)
}

// regain takes the marks off the spans that are whole again, so that they would not excuse a later loss.
func (w *Warden) regain(ctx context.Context, ch *config.Channel, over window, lacking []timeline.Slot) error {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	marked, err := w.Own.Slots(ctx, object.Emptied(ch), over.to-1, blob.MaxList)
	for _, from := range marked {
		if err == nil && from >= over.from && !slices.Contains(lacking, from) {
			err = w.Store.Delete(ctx, object.Emptied(ch).Key(from))
		}
	}
	return err
}

// restore makes the index at from whole, with all that it refers to, if it reaches into the window.
func (w *Warden) restore(ctx context.Context, ch *config.Channel, from timeline.Slot, over window) error {
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	whole, earlierHole := true, w.hole
	note := func(cause error) error {
		if !reader.Lacking(cause) && !errors.Is(cause, record.ErrDiffers) {
			w.silence = cause
		}
		if whole = false; w.hole == nil {
			w.hole = slotsError(from, object.SpanEnd(ch, w.Span, from, 1), cause)
		}
		return nil
	}
	x, err := w.Own.IndexAt(reading, ch, from)
	lacksIndex := reader.NeedsRewrite(err)
	var halved bool // retention had deleted its index, and what cannot be regained is no loss
	if lacksIndex {
		if halved, err = w.Own.Emptied(reading, ch, from); err != nil {
			return err
		}
		if x, err = w.FindIndex(ctx, ch, from); err != nil && (from < over.from || halved) {
			return nil
		} else if err != nil {
			return note(errors.Join(errors.New("they are held, and have no index"), err))
		}
	}
	if err != nil || x.To <= over.from {
		return err
	}
	if err = w.Objects(ctx, ch, x, priorOf(lacksIndex), note); err != nil || !whole && w.gleans {
		return err
	}
	if !whole && halved {
		w.hole = earlierHole
		return nil
	}
	if !whole && x.To >= ch.End {
		if emptied, err := w.cameTooLate(ctx, ch, x.From); emptied || err != nil {
			w.hole = earlierHole
			return err
		}
	}
	if lacksIndex {
		if err = blob.Write(ctx, w.Store.Replace, object.Indexes(ch).Key(x.From), x.Encode()); err == nil {
			w.Repaired.Indexes.Add(1)
		}
	}
	return err
}

// cameTooLate reports whether retention had emptied a last span before it was held. Another region's word on that
// is kept here too, so that it outlasts that region's disk.
func (w *Warden) cameTooLate(ctx context.Context, ch *config.Channel, last timeline.Slot) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	if emptied, err := w.Own.Emptied(ctx, ch, last); emptied || err != nil {
		return emptied, err
	}
	emptied, silent := w.Others().Emptied(ctx, ch, last)
	if !emptied {
		w.silence = cmp.Or(w.silence, silent)
		return false, nil
	}
	return true, expire.MarkEmptied(ctx, w.Store, ch, last)
}
