package origin

import (
	"cmp"
	"context"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/protocol/cue"
)

// The manifests of an output that splits need more rows than they list. In the cluster's window, none of those may be
// one that an outage has left undecided, or the output would come back later than the others.

// isBookmarked reports whether q asks for such an MPD with the cluster's window.
func (q *request) isBookmarked() bool {
	return q.kind == mpd && q.output.Split && (q.inParts || q.output.Window == 0 && q.output.Delay == 0)
}

// gatherBookmarked fills in the rows from where that MPD's first Period may start.
func (c *channel) gatherBookmarked(ctx context.Context, s *state, _ *request, window reach, l *manifest.Listing) error {
	if l.Form != manifest.Live {
		return nil
	}
	ch, from := s.Channel, first(l.Rows)
	l.PeriodEvery, l.BreakEvery, l.Bookmarked = ch.Slots(window.every), window.breakEvery, true
	oldest := min(from, ch.Slots(window.oldest))
	decided := ch.SegmentStart(max(l.SharedStart(), from-from%l.PeriodEvery, oldest))
	var older manifest.Listing
	err := c.gather(ctx, s, decided, end(l.Rows), &older)
	if err == nil {
		err = c.gatherBreakStart(ctx, s, &older, func(n timeline.Slot) (timeline.Slot, error) {
			return c.sinceOutage(ctx, s, max(n, oldest), decided)
		})
	}
	l.Earlier, l.Inits = clip(older.Rows, ch.First, from), older.Inits
	return err
}

// sinceOutage returns slot n, or the start of the short window with which publishing last resumed, if that is later.
// It reads back one row at a time from those that are known to be decided.
func (c *channel) sinceOutage(ctx context.Context, s *state, n, decided timeline.Slot) (timeline.Slot, error) {
	history, perSlot := c.origin.past.history, s.stored().Channel.Slots(1)/s.Channel.Slots(1)
	s = s.stored()
	from := max(n*perSlot, history.keptFrom(c, s, decided*perSlot))
	for to := s.Edge + 1; from >= n*perSlot; from, to = from-1, from {
		rows, err := history.rows(ctx, c, s, from, to)
		if err != nil {
			return 0, err
		}
		for _, row := range slices.Backward(rows) {
			if row.Has(outcome.Resumes) {
				return max(n, s.Channel.ShortWindowFrom(row.From)/perSlot), nil
			}
		}
	}
	return n, nil
}

// gatherBreakStart adds to a listing's first rows those back to the start of the breaks that run into them, since each is one Period.
// limit returns how far it may go toward a slot.
func (c *channel) gatherBreakStart(ctx context.Context, s *state, l *manifest.Listing, limit func(timeline.Slot) (timeline.Slot, error)) error {
	ch := s.Channel
	running := slices.DeleteFunc(cue.Unpack(l.Rows[0].Cues()), func(b cue.Break) bool { return !b.Interrupts() })
	for len(running) > 0 {
		from := first(l.Rows)
		for _, b := range cue.Unpack(l.Rows[0].Cues()) {
			if slices.ContainsFunc(running, b.Is) {
				from = min(from, ch.SegmentStart(ch.Segment.Into(b.Opens)-1)) // the slot before may have it too, from an earlier start
			}
		}
		from, err := limit(max(from, ch.First))
		if err != nil || from >= first(l.Rows) {
			return err
		}
		if err := c.gather(ctx, s, from, end(l.Rows), l); err != nil {
			return err
		}
	}
	return nil
}

// gatherStored fills in the parts of a listing's segments, by which a playlist is cut.
func (c *channel) gatherStored(ctx context.Context, s *state, q *request, l *manifest.Listing) error {
	if q.kind != media || !l.Split || s.parts == nil {
		return nil
	}
	all := slices.Concat(l.Earlier, l.Rows)
	parts, from, to := s.asArchived(first(all), end(all))
	if l.Parts != nil {
		to = end(l.Parts.Rows)
	}
	rows, err := c.origin.past.history.rows(ctx, c, parts, from, to)
	if err == nil {
		l.Stored = &manifest.Parts{Channel: parts.Channel, Rows: rows}
		l.Inits, err = c.initsOf(ctx, s, slices.Concat(all, rows))
	}
	return err
}

// awaited returns the slot that a blocking reload waits for. With parts, a splice moves it.
func (s *state) awaited(q *request) timeline.Slot {
	if !q.inParts || !q.output.Split {
		return q.slot
	}
	own := s.documentsOf(q.output)
	own.cutOnce.Do(func() {
		l := s.listing(q)
		l.Stored = l.Parts
		own.earlyStarts = l.EarlyStarts()
	})
	opening := q.slot - int64(q.part)
	n := s.Channel.SegmentOf(opening)
	starts, ends := own.earlyStarts[manifest.TrackSegment{Track: int(q.track), Number: n}], own.earlyStarts[manifest.TrackSegment{Track: int(q.track), Number: n + 1}]
	if !q.namesPart {
		return cmp.Or(ends, q.slot)
	}
	return min(cmp.Or(starts, opening)+int64(q.part), cmp.Or(ends, s.Channel.Slots(n+1)))
}
