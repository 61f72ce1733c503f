package reconcile

import (
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/base/span"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Slots is a set of a channel's slots. Those of this package are whole spans.
type Slots = span.Set[timeline.Slot]

// Range returns the slots [from, to).
func Range(from, to timeline.Slot) Slots { return span.Range(from, to) }

// Grid is a channel as an archive cuts it.
type Grid struct {
	Channel *config.Channel // with the end that was decided
	Span    int64           // the cluster's archive_span
}

// SpanAt returns the span that a slot lies in.
func (g Grid) SpanAt(slot timeline.Slot) (from, to timeline.Slot) {
	return object.SpanStart(g.Channel, g.Span, slot), object.SpanEnd(g.Channel, g.Span, slot, 1)
}

// Over returns the spans that overlap [from, to).
func (g Grid) Over(from, to timeline.Slot) Slots {
	ch := g.Channel
	from, to = max(from, ch.First), min(to, ch.End)
	if from >= to {
		return nil
	}
	if to < ch.End {
		_, to = g.SpanAt(to - 1)
	}
	return Range(object.SpanStart(ch, g.Span, from), to)
}

// Below returns the spans that end at or before a slot.
func (g Grid) Below(slot timeline.Slot) Slots {
	if slot >= g.Channel.End {
		return Range(g.Channel.First, g.Channel.End)
	}
	return Range(g.Channel.First, object.SpanStart(g.Channel, g.Span, slot))
}

// Touching returns the spans that overlap a set of times. A span is wanted, or owed, if any of it is.
func (g Grid) Touching(times catalog.Set) (slots Slots) {
	for from, until := range times.Ranges() {
		// A Time is rounded down, so the slot that starts in its millisecond counts as starting at it.
		slots = slots.Union(g.Over(g.slotFrom(from.Add(time.Millisecond))-1, g.slotFrom(until)))
	}
	return slots
}

// Times returns the times of some slots.
func (g Grid) Times(slots Slots) (times catalog.Set) {
	for from, to := range slots.Ranges() {
		times = times.Union(catalog.Range(catalog.StartOf(g.Channel, from), catalog.StartOf(g.Channel, to)))
	}
	return times
}

// slotFrom returns the first slot that starts at or after a time.
func (g Grid) slotFrom(t catalog.Time) timeline.Slot {
	if t == catalog.Never {
		return config.Forever
	}
	return g.Channel.SlotFrom(t.UTC())
}
