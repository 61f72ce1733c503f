package retention

import (
	"lockstep/internal/media/timeline"
)

// Archives record whole spans, in order, so nothing from a channel's first undecided span on can be freed before that
// span is decided. A disk that has filled therefore empties again only if its last room goes to that span.

// Closes reports whether a slot is overdue, and in the first span that is not wholly decided.
func (ch *Channel) Closes(n timeline.Slot) bool {
	return ch.SpanOf(n) == ch.SpanOf(ch.firstUndecided(n)) && n < ch.OverdueBelow()
}

// CanWait reports whether a slot is overdue, and behind a span that has been undecided since the disk refused uploads.
// Tracks are sent again each at its own pace, and one that ran ahead would take the room that the others need.
func (ch *Channel) CanWait(n timeline.Slot) bool {
	if ch.disk.refusedAt == 0 {
		return false
	}
	first := ch.firstUndecided(n)
	return first <= ch.SlotAt(ch.Now()-ch.Clock.Since(ch.disk.refusedAt)) && ch.SpanOf(n) > ch.SpanOf(first) && n < ch.OverdueBelow()
}

// firstUndecided returns the first slot that some track has yet to decide, in the membership of slot n.
func (ch *Channel) firstUndecided(n timeline.Slot) timeline.Slot {
	return ch.FirstUndecided(max(ch.ArchivedBelow(), ch.MembershipAt(n).From))
}
