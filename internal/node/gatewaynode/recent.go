package gatewaynode

import (
	"slices"
	"time"
)

// logLasts is how long packets can be fetched. In that time an encoder hears of a new push, or calls again after a break.
const logLasts = 4 * time.Second

// recent is a log of numbered entries, back to logLasts before the newest.
type recent[T any] struct {
	entries []entry[T]
	first   uint64 // the number of the oldest
}

type entry[T any] struct {
	at    time.Time
	value T
}

func (r *recent[T]) add(value T, now time.Time) {
	r.entries = append(r.entries, entry[T]{now, value})
	for now.Sub(r.entries[0].at) > logLasts {
		r.entries[0] = entry[T]{}
		r.entries, r.first = r.entries[1:], r.first+1
	}
}

// from returns the entries from a number on, or from the oldest if that has gone, and the number of the first.
func (r *recent[T]) from(number uint64) (entries []entry[T], first uint64) {
	first = min(max(number, r.first), r.first+uint64(len(r.entries)))
	return slices.Clone(r.entries[first-r.first:]), first
}
