package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/formats"
	"lockstep/internal/store/latecopy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
	"lockstep/internal/store/transfer"
)

// track is one rendition's slots, and what each part knows of it.
//
// Invariant: every overdue slot of the store's memberships is open or decided.
type track struct {
	*slots.Track
	ch         *channel
	supply     *supply.Track
	formats    *formats.Track
	transfer   *transfer.Track
	lateCopies *latecopy.Track
}

// rangeAt returns a range that starts at the undecided slot n and ends by limit, making, splitting or
// joining ranges as needed. Its slots share a membership and a role. Live slots are never joined, since
// each has its own timers, and share a range only if they were all overdue when it was made.
func (t *track) rangeAt(n, limit timeline.Slot) *slots.Span {
	ch, joins := t.ch, false
	if limit > n+1 {
		_, roleEnd := ch.voters.RoleAt(n)
		limit, joins = min(limit, ch.MembershipAt(n).To, roleEnd), true
		if t.IsLead() {
			limit = min(limit, ch.blackouts.NextChange(n))
			limit = min(limit, ch.catchup.NextMarks(n))
		}
		if awaited, _ := ch.supply.AwaitedFrom(); n < awaited {
			limit = min(limit, awaited)
		}
		if live := ch.LiveFrom(); n < live {
			limit = min(limit, live)
		} else if window := ch.WindowFrom(); n < window {
			limit, joins = min(limit, window), false
		} else if n < ch.Horizon() {
			limit, joins = max(n+1, min(limit, ch.OverdueBelow())), false
		}
	}
	return t.RangeFrom(n, limit, joins)
}

// openHoles makes ranges for the slots of [from, to) that are neither decided nor open.
func (t *track) openHoles(from, to timeline.Slot) {
	for from < to {
		start, end := t.Ledger().Hole(from, to)
		for start = t.FoldedUntil(start, end); start < end; start = t.FoldedUntil(start, end) {
			start = t.rangeAt(start, end).To
		}
		from = end
	}
}

// trackFor returns the track that has those slots, or nil if its channel has been wiped since.
func (s *Store) trackFor(of *slots.Track) *track {
	t := s.channels[of.Channel.ID].track(of.Index)
	if t == nil || t.Track != of {
		return nil
	}
	return t
}

// openExpired starts a range for every overdue slot that has none. The range finds out what the peers
// decided, or leads to a gap.
func (ch *channel) openExpired() {
	ch.supply.OpenText()
	due := ch.OverdueBelow()
	from := max(ch.opened, ch.LowWatermark.Below)
	if due <= from {
		return
	}
	ch.opened = due
	for _, t := range ch.tracks {
		for _, membership := range ch.Memberships {
			if membership.Mine {
				t.openHoles(max(from, membership.From), min(due, membership.To))
			}
		}
	}
}
