package storenode

import "time"

// longestSlot returns the longest that one of the store's copies takes to arrive.
func (l *lineup) longestSlot() (longest time.Duration) {
	for _, ch := range l.channels {
		longest = max(longest, ch.Duration())
	}
	return longest
}
