package store

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// A recovery admits a store that may have voted before, and only the other nodes can say what came of those votes.
// While one of them is out of reach, the store holds back: it abstains from the slots that its membership may have voted
// on, and votes on all later ones. So live goes on, and nothing is decided twice. That ends when its peers have decided
// those slots without it, or with a recovery in which every such node answers or is given up by the operator.

// gain is what a recovery has added to the held slots.
type gain struct {
	membershipsEnd timeline.Slot // where the last of the gained memberships ends
	votedTill      time.Duration // monotonic; the last moment at which another holder of those memberships may have voted
	heldBelow      timeline.Slot // before it
}

// codeGuessedGain leaves out votedTill, since only the wall clock could carry it over a restart, and that may be set
// forward meanwhile. The start is later, and so as safe.
func (ch *channel) codeGuessedGain(c *codec.Coder) {
	guessed := ch.guessedGain != nil
	if codec.Bool(c, &guessed); !guessed {
		ch.guessedGain = nil
		return
	}
	ch.guessedGain = cmp.Or(ch.guessedGain, &gain{votedTill: ch.Clock.StartedAt})
	membershipsEnd := min(ch.guessedGain.membershipsEnd, ch.heldBelow) // so that it never widens
	if codec.Int(c, &membershipsEnd); c.Reading() {
		ch.guessedGain.membershipsEnd = membershipsEnd
	}
	codec.Int(c, &ch.guessedGain.heldBelow)
}

// holdBack extends the held slots over the memberships that the store has gained, up to the first slot that those cannot have voted on.
func (ch *channel) holdBack(before []slots.Membership, votedTill time.Duration) {
	g := &gain{votedTill: votedTill, heldBelow: ch.heldBelow}
	for _, now := range ch.Memberships {
		had := func(b slots.Membership) bool {
			return b.Member && b.From <= max(now.From, ch.LowWatermark.Below) && now.To <= b.To
		}
		if now.Member && !slices.ContainsFunc(before, had) {
			g.membershipsEnd = max(g.membershipsEnd, now.To)
		}
	}
	if g.membershipsEnd > 0 {
		ch.hold(g)
	}
}

// hold places the end of the held slots. It keeps the gain for as long as that rests on a guess at the source's time.
func (ch *channel) hold(g *gain) {
	latest, known := ch.supply.LatestNow()
	unvoted := ch.SlotAt(latest-ch.Clock.Since(g.votedTill)) + ch.Cfg.Slots(2)
	ch.heldBelow, ch.guessedGain = max(g.heldBelow, min(g.membershipsEnd, unvoted)), nil
	if !known {
		ch.guessedGain = g
	}
}

// reviewHold narrows the hold once the source's time is known, and ends it once every held slot is decided.
func (ch *channel) reviewHold() {
	if ch.heldBelow == 0 {
		ch.guessedGain = nil
		return
	}
	if _, known := ch.supply.LatestNow(); known && ch.guessedGain != nil {
		ch.hold(ch.guessedGain)
		ch.save()
		ch.StopAbstaining()
	}
	if len(ch.heldMemberships()) == 0 {
		ch.heldBelow = 0
		ch.save()
	}
}

// heldUntil returns one past the last held slot that the channel has.
func (ch *channel) heldUntil() timeline.Slot {
	return min(ch.heldBelow, ch.Cfg.End, cmp.Or(ch.ending.decided, ch.Cfg.End))
}

// heldMemberships returns the memberships that have a held slot which is undecided here.
func (ch *channel) heldMemberships() (held []slots.Membership) {
	for _, membership := range ch.Memberships {
		from, to := max(membership.From, ch.LowWatermark.Below), min(membership.To, ch.heldUntil())
		undecided := func(t *track) bool {
			start, end := t.Ledger().Hole(from, to)
			return start < end
		}
		if membership.Member && from < to && slices.ContainsFunc(ch.tracks, undecided) {
			held = append(held, membership)
		}
	}
	return held
}

// lacksWitness reports whether a node that may know the outcome of a held slot has had no say in the recovery.
func (ch *channel) lacksWitness() bool {
	r := &ch.s.recovery
	silent := func(p *health.Peer) bool {
		return p != nil && p.Present && !r.hasHeard(ch.s, p) && !slices.Contains(r.without, p.Name)
	}
	return slices.ContainsFunc(ch.heldMemberships(), func(s slots.Membership) bool {
		return r.partial[ch.ID] || slices.ContainsFunc(s.Peers[:], silent)
	})
}
