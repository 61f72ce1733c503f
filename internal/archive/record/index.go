package record

import (
	"context"
	"fmt"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// FindIndex returns an index over a slot for which this archive has none: one made from its own track
// objects, another region's, or one made from the outcomes. Its error is that of the other regions.
func (w *Writer) FindIndex(ctx context.Context, ch *config.Channel, slot timeline.Slot) (*object.Index, error) {
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	if x, err := w.Own.Rebuild(ctx, ch, w.Span, slot); err == nil && w.Contradiction(ch, x) == nil {
		return x, nil
	}
	x, elsewhere := w.borrow(ctx, ch, ch.First, slot)
	if elsewhere == nil {
		return w.fit(ctx, ch, x, slot)
	}
	// Without the index before it, a run of gaps might be cut otherwise than in a region that is silent.
	var last *object.Index
	cutIsKnown := slot == ch.First || reader.Lacking(elsewhere)
	if slot > ch.First {
		before, err := w.Own.IndexOver(ctx, ch, slot-1, object.SpanStart(ch, w.Span, slot-1))
		if err == nil {
			last, cutIsKnown = before, true
		}
	}
	x, _ = plan(ch, w.Span, slot, last, w.rowsToIndex) // outcomes that make no index are no help
	if x == nil || x.Blank() && !cutIsKnown {
		return nil, elsewhere
	}
	return x, nil
}

// fit returns another region's index as it is, or from a slot on if this archive has cut that run of gaps otherwise.
func (w *Writer) fit(ctx context.Context, ch *config.Channel, x *object.Index, slot timeline.Slot) (*object.Index, error) {
	if x.From >= slot {
		return x, nil
	}
	_, err := w.Own.IndexOver(ctx, ch, slot-1, object.SpanStart(ch, w.Span, slot-1))
	if err == nil {
		return x.Rest(slot), nil
	}
	before, found, err := w.Own.Last(ctx, object.Indexes(ch), slot)
	if found && before > x.From {
		return x.Rest(slot), nil
	}
	return x, err
}

// Contradiction returns an error if the stores still know an index's slots, and decided otherwise.
func (w *Writer) Contradiction(ch *config.Channel, x *object.Index) error {
	stored := w.Live.Stored(ch).Intersect(span.Range(x.From, x.To))
	if len(stored) == 0 {
		return nil
	}
	rows, _ := w.Live.Rows(ch, stored[len(stored)-2], stored[len(stored)-1])
	if _, slot, differ := x.Compare(rows); differ {
		return fmt.Errorf("slot %d of %s: %w; move it away, with its track objects", slot, object.Indexes(ch).Key(x.From), ErrDiffers)
	}
	return nil
}

// borrow returns another region's index over a slot, less any gaps before from.
func (w *Writer) borrow(ctx context.Context, ch *config.Channel, from, slot timeline.Slot) (*object.Index, error) {
	return reader.First(ctx, w.Others(), func(ctx context.Context, s *reader.Reader) (*object.Index, error) {
		x, err := s.IndexOver(ctx, ch, slot, object.SpanStart(ch, w.Span, slot))
		if err != nil {
			return nil, err
		}
		return x.Rest(from), w.checkSpan(ch, x)
	})
}

func (w *Writer) checkSpan(ch *config.Channel, x *object.Index) error {
	if x.Span != ch.Slots(w.Span) {
		return fmt.Errorf("%w: it was written in spans of %d slots, not %d; set the span back", reader.ErrForeign, x.Span, ch.Slots(w.Span))
	}
	return nil
}
