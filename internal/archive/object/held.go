package object

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Held is the slots that holds keep. An archive deletes whole spans, so it keeps whole spans.
type Held = span.Map[struct{}]

// HeldBy returns the spans that overlap some holds.
func HeldBy(ch *config.Channel, archiveSpan int64, holds []config.Hold) (held Held) {
	for _, hold := range holds {
		from, to := hold.Slots(ch)
		if to = min(to, MaxSlot); from < to {
			held.Set(SpanStart(ch, archiveSpan, from), SpanEnd(ch, archiveSpan, to-1, 1), struct{}{})
		}
	}
	return held
}

// AllHeld reports whether every slot of [from, to) is held.
func AllHeld(held Held, from, to timeline.Slot) bool {
	first, end := held.Hole(from, to)
	return first >= end
}
