package span

import (
	"iter"
	"math"
	"slices"
)

// Set is a set of numbers, written as the rising edges of its ranges: {1, 3, 7, 9} is [1, 3) and [7, 9).
// It is never changed once made.
type Set[T ~int64] []T

// Range returns the set [from, to).
func Range[T ~int64](from, to T) Set[T] {
	if from >= to {
		return nil
	}
	return Set[T]{from, to}
}

// Ranges yields the start and end of each range, in order.
func (s Set[T]) Ranges() iter.Seq2[T, T] {
	return func(yield func(from, to T) bool) {
		for i := 0; i < len(s); i += 2 {
			if !yield(s[i], s[i+1]) {
				return
			}
		}
	}
}

// Overlaps reports whether the set has any of [from, to).
func (s Set[T]) Overlaps(from, to T) bool {
	passed, onEdge := slices.BinarySearch(s, from)
	if onEdge {
		passed++
	}
	return from < to && (passed%2 == 1 || passed < len(s) && s[passed] < to)
}

// Has reports whether n is in the set.
func (s Set[T]) Has(n T) bool { return s.Overlaps(n, n+1) }

// FirstMissing returns the lowest number from n on that is not in the set.
func (s Set[T]) FirstMissing(n T) T {
	for from, to := range s.Ranges() {
		if from <= n && n < to {
			return to
		}
	}
	return n
}

// Union returns what is in either set.
func (s Set[T]) Union(other Set[T]) Set[T] {
	return s.combine(other, func(a, b bool) bool { return a || b })
}

// Intersect returns what is in both sets.
func (s Set[T]) Intersect(other Set[T]) Set[T] {
	return s.combine(other, func(a, b bool) bool { return a && b })
}

// Minus returns what the other set lacks.
func (s Set[T]) Minus(other Set[T]) Set[T] {
	return s.combine(other, func(a, b bool) bool { return a && !b })
}

// Within reports whether the other set has all of this one.
func (s Set[T]) Within(other Set[T]) bool { return len(s.Minus(other)) == 0 }

// combine walks the edges of both sets. After an odd number of a set's edges it is inside that set.
// The result is mostly one of the two, and then takes no memory of its own.
func (s Set[T]) combine(other Set[T], has func(inFirst, inSecond bool) bool) Set[T] {
	result := make(Set[T], 0, 8)
	for i, j := 0, 0; i < len(s) || j < len(other); {
		edge := T(math.MaxInt64)
		if i < len(s) {
			edge = s[i]
		}
		if j < len(other) {
			edge = min(edge, other[j])
		}
		if i < len(s) && s[i] == edge {
			i++
		}
		if j < len(other) && other[j] == edge {
			j++
		}
		if has(i%2 == 1, j%2 == 1) != (len(result)%2 == 1) {
			result = append(result, edge)
		}
	}
	switch {
	case len(result) == 0:
		return nil
	case slices.Equal(result, s):
		return slices.Clip(s)
	case slices.Equal(result, other):
		return slices.Clip(other)
	}
	return append(Set[T](nil), result...)
}

// IsValid reports whether a set that was read from outside is well formed, with no negative number.
func (s Set[T]) IsValid() bool {
	for i, edge := range s {
		if edge < 0 || i > 0 && edge <= s[i-1] {
			return false
		}
	}
	return len(s)%2 == 0
}
