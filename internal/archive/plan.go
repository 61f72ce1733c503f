package archive

import (
	"fmt"
	"slices"

	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// decided returns the outcomes of [from, to), or false if they are not all known.
type decided func(from, to timeline.Slot) ([]outcome.Row, bool)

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
		gapSpans = 2 * ((last.To - last.From + span - 1) / span)
	}
	x := &object.Index{Span: span, From: from, To: object.SpanEnd(ch, span, from, 1)}
	known, ok := rows(x.From, x.To)
	if !ok {
		return nil, nil
	}
	x.Fingerprint, x.Rows = ch.Fingerprint(), object.Append(nil, known, x.From, x.To)
	if err := x.Check(); err != nil {
		return nil, fmt.Errorf("the outcomes are not whole: %w", err)
	}
	if x.Blank() {
		if x.To, ok = gapEnd(ch, span, x.To, object.SpanEnd(ch, span, from, gapSpans), rows); !ok {
			return nil, nil
		}
		x.Rows[0].To = x.To
	}
	return x, nil
}

// gapEnd returns the start of the first span in [from, limit) that has media, or else limit. It
// halves its step where outcomes are not known, so it costs the logarithm of the distance.
func gapEnd(ch *config.Channel, span int64, from, limit timeline.Slot, rows decided) (timeline.Slot, bool) {
	for step := (limit - from + span - 1) / span; from < limit; {
		to := min(object.SpanEnd(ch, span, from, step), limit)
		known, ok := rows(from, to)
		if !ok {
			if step /= 2; step == 0 {
				return 0, false
			}
			continue
		}
		if i := slices.IndexFunc(known, func(r outcome.Row) bool { return !object.Blank(r) }); i >= 0 {
			return object.SpanStart(ch, span, known[i].From), true
		}
		from = to
	}
	return limit, true
}
