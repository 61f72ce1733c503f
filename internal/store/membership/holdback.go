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

// gain is what a recovery has added to the held slots.
type gain struct {
	membershipsEnd timeline.Slot // where the last of the gained memberships ends
	votedTill      time.Duration // monotonic; the last moment at which another holder of those memberships may have voted
	heldBelow      timeline.Slot // before it
}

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
func (ch *Channel) holdBack(before []slots.Membership, votedTill time.Duration) {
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
// Input after the loss may be a backlog at any pace, so it never takes the hold below the plan's record of the source's time.
func (ch *Channel) hold(g *gain) {
	latest, known := ch.supply.LatestNow()
	since := ch.Clock.Since(g.votedTill)
	recorded := ch.Cfg.FurthestBy(ch.Clock.Now.Wall.Add(-since)).Sub(ch.Cfg.Epoch)
	recorded = min(recorded, ch.HostNow()-since+ch.Cluster.MaxSourceSkew)
	unvoted := ch.SlotAt(max(latest-since, recorded)) + ch.Cfg.Slots(2)
	ch.heldBelow, ch.guessedGain = max(g.heldBelow, min(g.membershipsEnd, unvoted)), nil
	if !known {
		ch.guessedGain = g
	}
}

// ReviewHold narrows the hold once the source's time is known, and ends it once every held slot is decided.
func (ch *Channel) ReviewHold() Actions {
	if ch.heldBelow == 0 {
		ch.guessedGain = nil
		return Actions{}
	}
	if _, known := ch.supply.LatestNow(); known && ch.guessedGain != nil {
		ch.hold(ch.guessedGain)
		ch.pending.Save = true
		ch.StopAbstaining()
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
func (ch *Channel) EndHold() { ch.heldBelow, ch.guessedGain = 0, nil }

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
