package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/singleflight"

	"lockstep/internal/base/weighted"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

const (
	historyBytes = 32 << 20

	// What a folded row weighs: itself, with room to append, and each track's choice.
	rowBytes, choiceBytes = 80, 88

	// Rows are read readSlots at a time, and folded.
	readSlots = 1024
)

// history keeps one stretch of consecutive rows for each channel that viewers are rewinding. All
// the tracks and starts of a match share it, so the archive is read once, and only for the range that
// was asked for. The rows are folded: a stretch weighs by its gaps, and not by its length.
type history struct {
	mu        *sync.Mutex // orders the changes to stretches, which replace a slice and never alter one
	stretches *weighted.LRU[ladder, []outcome.Row]
	reads     *singleflight.Group
}

// ladder names a channel's rows. They grow wider when a track is added.
type ladder struct {
	channel *channel
	tracks  int
	era     uint64 // see expiry
	parts   int64  // in a segment, if the rows are those
}

func (c *channel) ladder(s *state) ladder {
	return ladder{c, len(s.Channel.Tracks), c.era(), s.Channel.Slots(1)}
}

// keptFrom returns how far back from slot n the rows are in memory.
func (h history) keptFrom(c *channel, s *state, n timeline.Slot) timeline.Slot {
	if stretch, _ := h.stretches.Get(c.ladder(s)); touches(stretch, n, n) {
		return first(stretch)
	}
	return n
}

func newHistory() history {
	return history{new(sync.Mutex), weighted.New[ladder, []outcome.Row](historyBytes, nil), new(singleflight.Group)}
}

// rows returns the folded rows of exactly [from, to), which must not be empty.
func (h history) rows(ctx context.Context, c *channel, s *state, from, to timeline.Slot) ([]outcome.Row, error) {
	var rows []outcome.Row
	key := c.ladder(s)
	core := c.core(s)
	// kept looks afresh, since a job that waited for its turn may find that another has read its rows.
	kept := func(n timeline.Slot) (known []outcome.Row, next timeline.Slot) {
		stretch, _ := h.stretches.Get(key)
		for _, source := range [][]outcome.Row{stretch, s.Rows} {
			if len(source) > 0 && first(source) <= n && n < end(source) {
				return clip(source, n, to), 0
			}
		}
		if next = min(n+readSlots, to); len(stretch) > 0 && first(stretch) > n {
			next = min(next, first(stretch))
		}
		return nil, next
	}
	for n := from; n < to; n = end(rows) {
		more, next := kept(n)
		if more == nil {
			// Every track of a range asks at once. Those of one lane share a read, and a turn if it needs an archive.
			shared, err, _ := h.reads.Do(fmt.Sprintf("%p %p %d %d %d %d %d", laneOf(ctx), c, key.tracks, key.era, key.parts, n, next), func() (read any, err error) {
				work := func(ctx context.Context) (err error) {
					piece, _ := kept(n)
					if piece == nil {
						piece, err = readRows(ctx, core, s.Channel, n, next)
					}
					if err == nil {
						piece = manifest.AppendFolded(nil, piece...)
						h.keep(key, piece)
					}
					read = piece
					return err
				}
				err = h.inTurn(ctx, core, s.Channel, n, work)
				return read, err
			})
			if err != nil {
				return nil, err
			}
			more = clip(shared.([]outcome.Row), n, to)
		}
		if rows = manifest.AppendFolded(rows, more[0]); len(more) > len(s.Rows) { // so they are not the View's, and are folded already
			rows = append(rows, more[1:]...)
		} else {
			rows = manifest.AppendFolded(rows, more[1:]...)
		}
		h.keep(key, rows)
	}
	return rows, nil
}

// inTurn runs work that reads about slot n: at once if the stores have that, and otherwise in its turn at an archive.
func (h history) inTurn(ctx context.Context, core Core, ch *config.Channel, n timeline.Slot, work func(context.Context) error) error {
	if n >= core.LowWatermark(ch) {
		return work(ctx)
	}
	err := laneOf(ctx).readers.take(ctx, 1, func() error { return work(core.Nearby(ctx)) })
	if errors.Is(err, segments.ErrNotNearby) {
		return laneOf(ctx).farReaders.take(ctx, 1, func() error { return work(ctx) })
	}
	return err
}

// recordAt names slot n's presentation record, from memory if a manifest has lately listed it.
func (h history) recordAt(ctx context.Context, c *channel, s *state, n timeline.Slot) (name outcome.InitName, err error) {
	if s.joined != nil {
		s, n = s.joined, s.Channel.SegmentOf(n)
	}
	stretch, _ := h.stretches.Get(c.ladder(s))
	if rows := clip(stretch, n, n+1); len(rows) > 0 {
		return rows[0].RecordName(), nil
	}
	err = h.inTurn(ctx, c.core(s), s.Channel, n, func(ctx context.Context) (err error) {
		name, err = c.recordAt(ctx, s, n)
		return err
	})
	return name, err
}

func readRows(ctx context.Context, core Core, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	rows, err := core.Rows(ctx, ch, from, to)
	if err != nil {
		return nil, err
	}
	// The core may have taken a plan with other tracks since the request came.
	rows = slices.Clone(clip(rows, from, to))
	for i, row := range rows {
		if len(row.Tracks) != len(ch.Tracks) {
			rows[i] = row.Trimmed().Padded(len(ch.Tracks))
		}
	}
	if !covers(rows, from, to, len(ch.Tracks)) {
		return nil, fmt.Errorf("the rows read for slots %d to %d of %s have a hole", from, to, ch.Name)
	}
	return rows, nil
}

// keep joins rows to the channel's stretch. If the two are apart it keeps the newer, so that an old
// recording does not displace a match.
func (h history) keep(key ladder, rows []outcome.Row) {
	h.mu.Lock()
	defer h.mu.Unlock()
	stretch, _ := h.stretches.Get(key)
	switch {
	case !touches(stretch, first(rows), end(rows)):
		if len(stretch) > 0 && end(rows) < first(stretch) {
			return
		}
		stretch = slices.Clone(rows)
	case first(rows) < first(stretch) || end(rows) > end(stretch):
		before, after := clip(rows, first(rows), first(stretch)), clip(rows, end(stretch), end(rows))
		stretch = manifest.AppendFolded(nil, slices.Concat(before, stretch, after)...)
	default:
		return
	}
	stretch = clip(stretch, end(stretch)-MaxSpan*key.parts, end(stretch))
	h.stretches.Put(key, stretch, int64(len(stretch)*(rowBytes+choiceBytes*key.tracks)))
}

func first(rows []outcome.Row) timeline.Slot { return rows[0].From }
func end(rows []outcome.Row) timeline.Slot   { return rows[len(rows)-1].To }

// touches reports whether rows overlap or adjoin [from, to).
func touches(rows []outcome.Row, from, to timeline.Slot) bool {
	return len(rows) > 0 && first(rows) <= to && from <= end(rows)
}

// search returns the position of the first row that ends after slot n.
func search(rows []outcome.Row, n timeline.Slot) int {
	return sort.Search(len(rows), func(i int) bool { return rows[i].To > n })
}

// clip returns the part of rows within [from, to). It copies only to cut a row of several slots.
func clip(rows []outcome.Row, from, to timeline.Slot) []outcome.Row {
	if from >= to {
		return nil
	}
	rows = rows[search(rows, from):]
	rows = rows[:sort.Search(len(rows), func(i int) bool { return rows[i].From >= to })]
	if len(rows) > 0 && (first(rows) < from || end(rows) > to) {
		rows = slices.Clone(rows)
		rows[0].From = max(first(rows), from)
		rows[len(rows)-1].To = min(end(rows), to)
	}
	return rows
}

// covers reports whether rows are exactly [from, to). A manifest with a hole would renumber slots.
func covers(rows []outcome.Row, from, to timeline.Slot, tracks int) bool {
	for _, row := range rows {
		if row.From != from || row.To <= from || len(row.Tracks) != tracks {
			return false
		}
		from = row.To
	}
	return from == to
}
