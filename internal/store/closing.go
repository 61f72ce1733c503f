package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Archives record whole spans, in order, so nothing from a channel's first undecided span on can be freed before that
// span is decided. A disk that has filled therefore empties again only if its last room goes to that span.

// Closes reports whether a slot is overdue, and in the first span that is not wholly decided.
func (s *Store) Closes(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return false
	}
	ch := t.ch
	return ch.SpanOf(ref.Slot) == ch.SpanOf(ch.firstUndecided(ref.Slot)) && ref.Slot < ch.OverdueBelow()
}

// CanWait reports whether a slot is overdue, and behind a span that has been undecided since the disk refused uploads.
// Tracks are sent again each at its own pace, and one that ran ahead would take the room that the others need.
func (s *Store) CanWait(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil || s.disk.refusedAt == 0 {
		return false
	}
	ch := t.ch
	first := ch.firstUndecided(ref.Slot)
	return first <= ch.SlotAt(ch.Now()-s.clock.Since(s.disk.refusedAt)) && ch.SpanOf(ref.Slot) > ch.SpanOf(first) && ref.Slot < ch.OverdueBelow()
}

// firstUndecided returns the first slot that some track has yet to decide, in the membership of slot n.
func (ch *channel) firstUndecided(n timeline.Slot) timeline.Slot {
	first := config.Forever
	for _, t := range ch.tracks {
		hole, _ := t.Ledger().Hole(max(ch.archivedBelow(), ch.MembershipAt(n).From), config.Forever)
		first = min(first, hole)
	}
	return first
}
