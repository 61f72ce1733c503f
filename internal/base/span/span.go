// Package span keeps a value for each slot, run-length encoded, so that a day of identical slots
// costs as much as one.
package span

import (
	"slices"
	"sort"
)

// Span gives every slot in [From, To) the same value.
type Span[T any] struct {
	From, To int64
	Val      T
}

// Map is spans in order, never overlapping and never empty. A change invalidates pointers into it.
type Map[T any] []Span[T]

// Search returns the index of the first span that ends after n.
func (m Map[T]) Search(n int64) int {
	last := len(m) - 1
	if last < 0 || m[last].To <= n {
		return len(m)
	}
	if m[last].From <= n {
		return last
	}
	// With media each slot has a span of its own. Trying that first saves a search, whose every step would miss the cache.
	back := uint64(m[last].From - n)
	guess := last - int(min(back, uint64(last)))
	if m[guess].From <= n && n < m[guess].To {
		return guess
	}
	return sort.Search(len(m), func(i int) bool { return m[i].To > n })
}

// At returns the span that holds n, or nil.
func (m Map[T]) At(n int64) *Span[T] {
	if i := m.Search(n); i < len(m) && m[i].From <= n {
		return &m[i]
	}
	return nil
}

// Within returns the spans that overlap [from, to), unclipped.
func (m Map[T]) Within(from, to int64) Map[T] {
	if from >= to {
		return nil
	}
	i, j := m.Search(from), m.Search(to-1)
	if j < len(m) && m[j].From < to {
		j++
	}
	return m[i:j]
}

// Hole returns the first range within [from, to) that no span covers; it is empty if there is none.
func (m Map[T]) Hole(from, to int64) (int64, int64) {
	for _, s := range m[m.Search(from):] {
		if from >= to {
			break
		}
		if s.From > from {
			return from, min(s.From, to)
		}
		from = s.To
	}
	return min(from, to), to
}

// Split makes sure that no span crosses the start of slot n.
func (m *Map[T]) Split(n int64) {
	i := m.Search(n)
	if i == len(*m) || (*m)[i].From >= n {
		return
	}
	*m = slices.Insert(*m, i, (*m)[i])
	(*m)[i].To, (*m)[i+1].From = n, n
}

// Delete forgets the slots [from, to).
func (m *Map[T]) Delete(from, to int64) {
	if from >= to {
		return
	}
	m.Split(from)
	m.Split(to)
	s := *m
	i, j := s.Search(from), s.Search(to)
	if i >= len(s)-j {
		*m = slices.Delete(s, i, j)
		return
	}
	// Old slots go first, so the head is usually the shorter side to move.
	copy(s[j-i:j], s[:i])
	clear(s[:j-i])
	*m = s[j-i:]
}

// Set gives the slots [from, to) one value.
func (m *Map[T]) Set(from, to int64, val T) {
	if from >= to {
		return
	}
	i := m.Search(from)
	if i < len(*m) && (*m)[i].From < to {
		if s := &(*m)[i]; s.From == from && s.To == to {
			s.Val = val
			return
		}
		m.Delete(from, to)
		i = m.Search(from)
	}
	*m = slices.Insert(*m, i, Span[T]{from, to, val})
}
