package origin

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/weighted"
)

const (
	historyBytes = 256 << 20

	// What a row weighs: itself, with room to append, and each track's choice.
	rowBytes, choiceBytes = 64, 24
)

// history keeps one stretch of consecutive rows for each channel that viewers are rewinding. All
// the tracks and starts of a match share it, and each new slot adds one row: the archive is read
// once, and only for the range that was asked for.
type history struct {
	mu        *sync.Mutex // only the latest stretch is appended to, so readers' slices never change
	stretches *weighted.LRU[string, []outcome.Row]
}

func newHistory() history {
	return history{new(sync.Mutex), weighted.New[string, []outcome.Row](historyBytes, nil)}
}

// rows returns the rows of exactly [from, to), which must not be empty.
func (h history) rows(ctx context.Context, core Core, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	known, _ := h.stretches.Get(ch.Name)
	missing := [][2]timeline.Slot{{from, to}}
	if touches(known, from, to) {
		missing = [][2]timeline.Slot{{from, first(known)}, {end(known), to}}
	} else {
		known = nil
	}
	parts := [][]outcome.Row{known}
	for _, m := range missing {
		if m[0] >= m[1] {
			continue
		}
		rows, err := core.Rows(ctx, ch, m[0], m[1])
		if err != nil {
			return nil, err
		}
		if rows = clip(rows, m[0], m[1]); !covers(rows, m[0], m[1], len(ch.Tracks)) {
			return nil, fmt.Errorf("the rows read for slots %d to %d of %s have a hole", m[0], m[1], ch.Name)
		}
		parts = append(parts, rows)
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	latest, _ := h.stretches.Get(ch.Name)
	stretch := latest
	for _, part := range parts {
		stretch = merge(stretch, part)
	}
	if len(latest) == 0 || end(stretch) >= end(latest) { // an old recording does not displace a match
		keep := stretch[search(stretch, end(stretch)-MaxSpan):]
		h.stretches.Put(ch.Name, keep, int64(len(keep)*(rowBytes+choiceBytes*len(ch.Tracks))))
	}
	return clip(stretch, from, to), nil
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

// merge returns stretch extended by more, or only more if the two are apart.
func merge(stretch, more []outcome.Row) []outcome.Row {
	switch {
	case len(more) == 0:
		return stretch
	case !touches(stretch, first(more), end(more)):
		return slices.Clip(more)
	case first(more) < first(stretch):
		stretch = slices.Concat(clip(more, first(more), first(stretch)), stretch)
	}
	return append(stretch, clip(more, end(stretch), end(more))...)
}

// clip returns the part of rows within [from, to). It copies only to cut a run of gaps.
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
