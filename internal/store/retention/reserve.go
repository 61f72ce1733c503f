package retention

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Deciding a span takes room, and only archiving it frees any. A disk that filled with later spans could therefore empty
// only by a gap. So, as in the banker's algorithm, a store never gives those the room that the first undecided spans may need.
//
// Invariant: copies that are blocked take no more than the disk less its reserve. Whatever else is on the disk is in a first
// undecided span, and so fits in the reserve, or is before one, and goes when the archives take it. Each store keeps this
// alone, so stores need not agree on an order. journal/room-to-finish-a-span.md has the argument, and what it assumes.

// copiesOfASlot is how many a store may need to decide it: its own encoder's, and the chosen one.
const copiesOfASlot = 2

// Reserve returns the bytes that it takes to decide one span of each channel that may have any undecided here.
// It follows the plan at once. Otherwise it changes only as channels start and end, so their list is walked once in policy.IdleChores.
func (d *Disk) Reserve() int64 {
	if now := d.book.Clock.Now.Mono; now >= d.reserveUntil {
		d.reserve, d.reserveUntil = d.sumReserves(), now+policy.IdleChores
	}
	return d.reserve
}

func (d *Disk) sumReserves() (bytes int64) {
	for _, ch := range d.channels {
		if !ch.Active() || len(ch.unarchivedBelow(ch.Horizon())) == 0 {
			continue
		}
		length := ch.Cfg.Segment.Times(ch.Cfg.Slots(ch.Cluster.ArchiveSpan))
		bitrate := ch.Cfg.BitrateIn(ch.Horizon() - 1)
		bytes += copiesOfASlot * int64(float64(bitrate)/8*length.Seconds())
	}
	return bytes
}

// IsBlocked reports whether a span before slot n's has an overdue slot that this store has yet to decide.
func (ch *Channel) IsBlocked(n timeline.Slot) bool {
	for from, to := range ch.unarchivedBelow(min(ch.spanStart(n), ch.OverdueBelow())).Ranges() {
		if ch.LacksOutcome(from, to) {
			return true
		}
	}
	return false
}

func (ch *Channel) spanStart(n timeline.Slot) timeline.Slot {
	return ch.SpanOf(n) * ch.Cfg.Slots(ch.Cluster.ArchiveSpan)
}

// AwaitsEarlierSpan reports whether the disk takes no copy of slot n until an earlier span is decided.
func (ch *Channel) AwaitsEarlierSpan(n timeline.Slot) bool {
	return ch.Room.AtReserve && ch.IsBlocked(n)
}

// unarchivedBelow returns the slots below end that this store votes on, and that the archives lack.
func (ch *Channel) unarchivedBelow(end timeline.Slot) (mine Slots) {
	for _, membership := range ch.Memberships {
		if membership.Mine {
			mine = mine.Union(span.Range(max(membership.From, ch.ArchivedBelow()), min(membership.To, end)))
		}
	}
	return mine
}
