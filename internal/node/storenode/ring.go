package storenode

import "time"

// longestSlot returns the longest that one of the store's copies takes to arrive.
func (l *lineup) longestSlot() (longest time.Duration) {
	for _, ch := range l.channels {
		longest = max(longest, ch.Duration())
	}
	return longest
}

// recall returns how long after its arrival the archives may read a copy. They wait for its span to end, and then
// for up to three quarters of another.
func (l *lineup) recall() (longest time.Duration) {
	for _, ch := range l.channels {
		span := ch.Segment.Times(ch.Slots(l.cluster.ArchiveSpan))
		longest = max(longest, span*7/4+2*ch.SegmentDuration())
	}
	return longest
}
