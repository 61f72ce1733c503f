package record

import (
	"fmt"
	"slices"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// decided returns the outcomes of [from, to), or false if they are not all known.
type decided func(ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool)

// plan returns the index that starts at from, or nil while the outcomes do not settle it. last is
// the index before it, if there is one.
//
// A span with any media gets an index of its own. Spans of nothing but gaps share indexes of 1, 2,
// 4, ... spans, cut short where media resumes. That keeps a month of gaps to 16 objects, and since
// it depends on outcomes alone, a region that watched the gaps go by and one that catches up later
// write the same objects.
func plan(ch *config.Channel, span int64, from timeline.Slot, last *object.Index, rows decided) (*object.Index, error) {
	gapSpans := int64(1)
	if last != nil && last.To == from && last.Blank() {
		gapSpans = 2 * spansIn(ch, span, last.To-last.From)
	}
	to := object.SpanEnd(ch, span, from, 1)
	known, ok := rows(ch, from, to)
	if !ok {
		return nil, nil
	}
	x := object.NewIndex(ch, span, from, to, known)
	if err := x.Check(); err != nil {
		return nil, fmt.Errorf("the outcomes are not whole: %w", err)
	}
	if x.Blank() {
		if x.To, ok = gapEnd(ch, span, x.Rows[0], x.To, object.SpanEnd(ch, span, from, gapSpans), rows); !ok {
			return nil, nil
		}
		x.Rows[0].To = x.To
	}
	return x, nil
}

// spansIn returns how many spans it takes to cover so many slots.
func spansIn(ch *config.Channel, span, slots int64) int64 {
	return (slots + ch.Slots(span) - 1) / ch.Slots(span)
}

// nextMedia returns the first span at or after from that is not all gaps, or else the channel's end.
// It returns false while the outcomes do not settle that.
func nextMedia(ch *config.Channel, span int64, from timeline.Slot, rows decided) (timeline.Slot, bool) {
	for last := (*object.Index)(nil); from < ch.End; from = last.To {
		if last, _ = plan(ch, span, from, last, rows); last == nil || !last.Blank() {
			return from, last != nil
		}
	}
	return ch.End, true
}

// gapEnd returns the start of the first span in [from, limit) that is not all such gaps, or else limit. It
// halves its step where outcomes are not known, so it costs the logarithm of the distance.
func gapEnd(ch *config.Channel, span int64, gap outcome.Row, from, limit timeline.Slot, rows decided) (timeline.Slot, bool) {
	for step := spansIn(ch, span, limit-from); from < limit; {
		to := min(object.SpanEnd(ch, span, from, step), limit)
		known, ok := rows(ch, from, to)
		if !ok {
			if step /= 2; step == 0 {
				return 0, false
			}
			continue
		}
		if i := slices.IndexFunc(known, func(r outcome.Row) bool { return !object.SameGap(gap, r) }); i >= 0 {
			return object.SpanStart(ch, span, known[i].From), true
		}
		from = to
	}
	return limit, true
}
