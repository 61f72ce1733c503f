package repair

import (
	"context"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// windowSpans is how many spans one listing covers, with room for a track's init segments.
const windowSpans = blob.MaxList - 100

// indexes stands, in place of a track, for the folder of a channel's indexes.
const indexes = -1

// window is the slots [from, to) of a channel, few enough for one listing of each of its folders.
type window struct{ from, to timeline.Slot }

func (m Repairer) windowAt(ch *config.Channel, from, end timeline.Slot) window {
	return window{from, min(object.SpanEnd(ch, m.Span, from, windowSpans), end)}
}

// survey lists one folder of a channel, and returns the first slots of the window's spans that have
// no object in it, along with the listing. Such a span may be missing, or hold only gaps.
func (m Repairer) survey(ctx context.Context, ch *config.Channel, track int, w window) (lacking []timeline.Slot, keys []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	series := object.Indexes(ch)
	dir, after, keyOf := series.Dir, series.After(w.to-1), series.Key
	if track != indexes {
		dir, after = object.TrackDir(ch, track), object.TracksFrom(ch, track, w.from)
		keyOf = func(from timeline.Slot) string {
			return object.TrackKey(ch, track, from, min(object.SpanEnd(ch, m.Span, from, 1), w.to))
		}
		first, end := ch.Span(track)
		w.from = max(w.from, object.SpanStart(ch, m.Span, first))
		if end < w.to {
			w.to = min(w.to, object.SpanEnd(ch, m.Span, end-1, 1))
		}
	}
	if keys, err = m.Store.List(ctx, dir, after, blob.MaxList); err != nil {
		return nil, nil, err
	}
	for from := w.from; from < w.to; from = object.SpanEnd(ch, m.Span, from, 1) {
		if _, found := slices.BinarySearch(keys, keyOf(from)); !found {
			lacking = append(lacking, from)
		}
	}
	return lacking, keys, nil
}

// walk repairs the spans that start at the lacking slots, in order, and tells seen of each passage. It
// returns how far it has come, which may be beyond them all.
func (m Repairer) walk(ctx context.Context, ch *config.Channel, lacking []timeline.Slot, end timeline.Slot, seen func(timeline.Slot, passage)) (next timeline.Slot, err error) {
	for _, from := range lacking {
		spanEnd := min(object.SpanEnd(ch, m.Span, from, 1), end)
		for next = max(next, from); next < spanEnd; {
			p, err := m.span(ctx, ch, next)
			if err != nil {
				return next, err
			}
			seen(next, p)
			next = max(p.next, next+1)
		}
	}
	return next, nil
}
