package membership

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/slots"
)

// A recovery admits a store that may have voted before, and only the other nodes can say what came of those votes.
// While one of them is out of reach, the store holds back: it abstains from the slots that its membership may have voted
// on, and votes on all later ones. So live goes on, and nothing is decided twice. That ends when its peers have decided
// those slots without it, or with a recovery in which every such node answers or is given up by the operator.

// Seize takes the memberships of this store's earlier incarnations. If the plan gives it a membership that the last
// voter set does not, or the voter sets have lost a change of tracks, it first adds the voter sets that the plan plans. Any store that recovers adds the same.
func (ch *Channel) Seize(lostStateAt time.Duration) Actions {
	// Its own earlier lives were over when it lost state. Another store that had the membership may have voted until now.
	before, votedTill := ch.Memberships, lostStateAt
	if last, due := ch.voterSets.Last(), ch.DueSlot(); ch.AwaitsMembership(due) && !ch.namedOn(last) || ch.lostTurns() {
		ch.followPlan(due)
		votedTill = ch.Clock.Now.Mono
	}
	for i, b := range ch.voterSets {
		if me := &ch.voterSets[i].Members[ch.Site]; ch.namedOn(b) && !ch.sitsOn(b) {
			ch.seized, me.Token = me.Token, ch.token // later voter sets may copy the old token from a peer's chain
		}
	}
	ch.learnVoterSets()
	ch.holdBack(before, votedTill)
	return ch.actions()
}

// holdBack extends the held slots over the memberships that the store has gained, up to the first slot that those cannot have voted on.
// votedTill is the last moment, in monotonic time, at which another holder of those memberships may have voted.
// Nothing in reach shows how far the source had come by then: later input may be a backlog at any pace, or may have jumped
// back, and the plan may have missed a lead. So the hold allows for any time that the source may have had, and never narrows.
func (ch *Channel) holdBack(before []slots.Membership, votedTill time.Duration) {
	unvoted := ch.SlotAt(ch.supply.LatestNow()-ch.Clock.Since(votedTill)) + ch.Cfg.Slots(2)
	for _, now := range ch.Memberships {
		had := func(b slots.Membership) bool {
			return b.Member && b.From <= max(now.From, ch.LowWatermark.Below) && now.To <= b.To
		}
		if now.Member && !slices.ContainsFunc(before, had) {
			ch.heldBelow = max(ch.heldBelow, min(now.To, unvoted))
		}
	}
}

// ReviewHold ends the hold once every held slot is decided.
func (ch *Channel) ReviewHold() Actions {
	if ch.heldBelow == 0 {
		return Actions{}
	}
	if len(ch.HeldMemberships()) == 0 {
		ch.heldBelow = 0
		ch.pending.Save = true
	}
	return ch.actions()
}

// HeldBelow returns the slot below which the store holds back, or 0.
func (ch *Channel) HeldBelow() timeline.Slot { return ch.heldBelow }

// EndHold is for a recovery in which every node that may know a held slot has had its say. The caller saves the channel.
func (ch *Channel) EndHold() { ch.heldBelow = 0 }

// HeldUntil returns one past the last held slot that the channel has.
func (ch *Channel) HeldUntil() timeline.Slot {
	return min(ch.heldBelow, ch.Cfg.End, cmp.Or(ch.ending.decided, ch.Cfg.End))
}

// HeldMemberships returns the memberships that have a held slot which is undecided here.
func (ch *Channel) HeldMemberships() (held []slots.Membership) {
	for _, membership := range ch.Memberships {
		from, to := max(membership.From, ch.LowWatermark.Below), min(membership.To, ch.HeldUntil())
		undecided := func(t *slots.Track) bool {
			start, end := t.Ledger().Hole(from, to)
			return start < end
		}
		if membership.Member && from < to && slices.ContainsFunc(ch.Tracks, undecided) {
			held = append(held, membership)
		}
	}
	return held
}
