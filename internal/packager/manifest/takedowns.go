package manifest

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
)

// An output's own window plays on around a takedown, and offers none of it. HLS lists its segments as gaps, and DASH leaves
// them out of the timeline. Rows and Periods are as they were, so nothing changes that was said of any other segment.

// Remaining returns those of the slots [from, to) that are not taken down.
func (l *Listing) Remaining(from, to timeline.Slot) span.Set[timeline.Slot] {
	remaining := span.Range(from, to)
	for _, t := range l.Takedowns {
		remaining = remaining.Minus(span.Range(t.Slots(l.Channel)))
	}
	return remaining
}
