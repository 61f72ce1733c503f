package store

import (
	"cmp"
	"slices"

	"lockstep/internal/media/timeline"
)

// A recovery seats a store that may have voted before, and only the other nodes can say what came of those votes.
// While one of them is out of reach, the store holds back: it abstains from the slots that its seat may have voted
// on, and votes on all later ones. So live goes on, and nothing is decided twice. That ends when its peers have decided
// those slots without it, or with a recovery in which every such node answers or is given up by the operator.

// holdBack extends the held slots over the seats that the store has gained, up to the first slot that those cannot have voted on.
func (ch *channel) holdBack(before []seat, unvoted timeline.Slot) {
	for _, now := range ch.seats {
		had := func(b seat) bool { return b.member && b.from <= max(now.from, ch.floor.Below) && now.to <= b.to }
		if now.member && !slices.ContainsFunc(before, had) {
			ch.heldBelow = max(ch.heldBelow, min(now.to, unvoted))
		}
	}
}

// heldUntil returns one past the last held slot that the channel has.
func (ch *channel) heldUntil() timeline.Slot {
	return min(ch.heldBelow, ch.cfg.End, cmp.Or(ch.ending.decided, ch.cfg.End))
}

// heldSeats returns the seats that have a held slot which is undecided here.
func (ch *channel) heldSeats() (held []seat) {
	for _, seat := range ch.seats {
		from, to := max(seat.from, ch.floor.Below), min(seat.to, ch.heldUntil())
		undecided := func(t *track) bool {
			start, end := t.ledger.Hole(from, to)
			return start < end
		}
		if seat.member && from < to && slices.ContainsFunc(ch.tracks, undecided) {
			held = append(held, seat)
		}
	}
	return held
}

// lacksWitness reports whether a node that may know the outcome of a held slot has had no say in the recovery.
func (ch *channel) lacksWitness() bool {
	r := &ch.s.recovery
	silent := func(p *peer) bool {
		return p != nil && p.present && !r.hasHeard(ch.s, p) && !slices.Contains(r.without, p.name)
	}
	return slices.ContainsFunc(ch.heldSeats(), func(s seat) bool {
		return r.partial[ch.id] || slices.ContainsFunc(s.peers[:], silent)
	})
}

// dropEmptyHold ends the holding back once every held slot is decided.
func (ch *channel) dropEmptyHold() {
	if ch.heldBelow > 0 && len(ch.heldSeats()) == 0 {
		ch.heldBelow = 0
		ch.save()
	}
}
