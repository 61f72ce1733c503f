package cue

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/scte35"
)

// longestFirst returns a slot's breaks by their starts, and those that start together with the longest first.
// CUE-OUT states the length of the first, which must be the whole break and not its first advertisement.
func longestFirst(all []Break) []Break {
	return slices.SortedStableFunc(slices.Values(all), func(x, y Break) int {
		return cmp.Or(cmp.Compare(x.Start, y.Start), cmp.Compare(y.leastLength(all), x.leastLength(all)))
	})
}

// leastLength returns a break's planned length. One that has none, and is no advertisement itself, is taken to outlast
// the advertisements that start with it. It does not displace another break that states a greater length.
func (b Break) leastLength(all []Break) time.Duration {
	if b.Planned > 0 || scte35.IsAdvertisement(b.Type) {
		return b.Planned
	}
	var longest time.Duration
	for _, other := range all {
		if other.Start == b.Start && scte35.IsAdvertisement(other.Type) {
			longest = max(longest, other.Planned)
		}
	}
	return longest + 1
}
