package membership

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/slots"
)

// A recovery admits a store that may have voted before, and only the other nodes can say what came of those votes.
// While one of them is out of reach, the store abstains from the slots that its membership may have voted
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
	ch.abstain(before, votedTill)
	return ch.actions()
}

// abstain extends the abstention over the memberships that the store has gained, up to the first slot that those cannot have voted on.
// votedTill is the last moment, in monotonic time, at which another holder of those memberships may have voted.
// Nothing in reach shows how far the source had come by then: later input may be a backlog at any pace, or may have jumped
// back, and the plan may have missed a lead. So the abstention allows for any time that the source may have had, and never narrows.
func (ch *Channel) abstain(before []slots.Membership, votedTill time.Duration) {
	unvoted := ch.SlotAt(ch.supply.LatestNow()-ch.Clock.Since(votedTill)) + ch.Cfg.Slots(2)
	for _, now := range ch.Memberships {
		had := func(b slots.Membership) bool {
			return b.Member && b.From <= max(now.From, ch.LowWatermark.Below) && now.To <= b.To
		}
		if now.Member && !slices.ContainsFunc(before, had) {
			ch.abstainsBelow = max(ch.abstainsBelow, min(now.To, unvoted))
		}
	}
}

// ReviewAbstention ends it once all its slots are decided.
func (ch *Channel) ReviewAbstention() Actions {
	if ch.abstainsBelow == 0 {
		return Actions{}
	}
	if len(ch.AbstainingMemberships()) == 0 {
		ch.abstainsBelow = 0
		ch.pending.Save = true
	}
	return ch.actions()
}

// AbstainsBelow returns the slot below which the store abstains, or 0.
func (ch *Channel) AbstainsBelow() timeline.Slot { return ch.abstainsBelow }

// EndAbstention is for a recovery in which every node that may know one of its slots has had its say. The caller saves the channel.
func (ch *Channel) EndAbstention() { ch.abstainsBelow = 0 }

// AbstainsUntil returns one past the last slot of the channel from which the store abstains.
func (ch *Channel) AbstainsUntil() timeline.Slot {
	return min(ch.abstainsBelow, ch.Cfg.End, cmp.Or(ch.ending.decided, ch.Cfg.End))
}

// AbstainingMemberships returns the memberships in which it abstains from a slot that is undecided here.
func (ch *Channel) AbstainingMemberships() (all []slots.Membership) {
	for _, membership := range ch.Memberships {
		from, to := max(membership.From, ch.LowWatermark.Below), min(membership.To, ch.AbstainsUntil())
		if membership.Member && ch.LacksOutcome(from, to) {
			all = append(all, membership)
		}
	}
	return all
}
