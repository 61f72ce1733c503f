package recall

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// A recovery that gives a store up may decide again what only that store knew. If it returns on its old disk, it asks
// only about slots that it has open, so nobody would see the difference, and packagers would take either outcome.
//
// So whoever gave it up says so in every envelope to it. It then has its peers repeat every outcome that it has, and
// tells packagers of none until they have. One that differs halts the channel there, and there alone.

// uncompared is the slots whose outcomes here a recovery may have decided differently. It is durable.
type uncompared struct{ from, to timeline.Slot }

// CodeUncompared covers those slots.
func (ch *Channel) CodeUncompared(c *codec.Coder) {
	u := &ch.uncompared
	codec.Int(c, &u.from)
	codec.Int(c, &u.to)
}

// DoubtOutcomes has every outcome compared. The caller saves the channel.
func (ch *Channel) DoubtOutcomes() {
	ch.uncompared = uncompared{ch.LowWatermark.Below, ch.LowWatermark.Below}
	for _, t := range ch.Tracks {
		if len(t.Ledger()) > 0 {
			ch.uncompared.to = max(ch.uncompared.to, t.Ledger()[len(t.Ledger())-1].To)
		}
	}
}

// CompareOutcomes asks for the next rows that are still to be compared. It passes those that are not here, or no longer count.
// It reports whether that ends the comparison, and the channel must be saved.
func (ch *Channel) CompareOutcomes() (ends bool) {
	u := &ch.uncompared
	if *u == (uncompared{}) {
		return false
	}
	next := u.to
	for _, t := range ch.Tracks {
		from := max(u.from, ch.LowWatermark.Below)
		if i := t.Ledger().Search(from); i < len(t.Ledger()) {
			next = min(next, max(from, t.Ledger()[i].From))
		}
	}
	if u.from = next; u.from >= u.to {
		*u = uncompared{}
		return true
	}
	for _, p := range ch.Peers.All() {
		if p.IsStore && p.Live() {
			ch.Tell(p, &wire.Want{From: u.from, To: u.to})
		}
	}
	return false
}

// NoteCompared takes a row that a peer has sent, and that has been learned with no halt.
func (ch *Channel) NoteCompared(row outcome.Row) {
	if u := &ch.uncompared; ch.Active() && row.From <= u.from && u.from < min(row.To, u.to) {
		u.from = min(row.To, u.to)
	}
}

// MayTellPackagers reports whether a row is not in doubt. A store that has just started cannot know until it has heard its peers.
func (ch *Channel) MayTellPackagers(row outcome.Row) bool {
	u := ch.uncompared
	unheard := func(p *health.Peer) bool { return p != nil && p.Present && p.HeardAt == health.Never }
	if ch.Clock.Since(ch.Clock.StartedAt) < policy.WitnessWait && slices.ContainsFunc(ch.MembershipAt(row.From).Peers[:], unheard) {
		return false
	}
	return max(row.From, u.from) >= min(row.To, u.to)
}
