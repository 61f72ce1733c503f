package policy

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Unless all three sites have made a slot alike, the agreement on its lead track is also the agreement on its provenance.
//
//  1. A site votes for a copy of the lead only once it holds every track of that copy's provenance. So when the lead is
//     decided, two sites have the whole slot, and the loss of either costs nothing.
//  2. It votes for a copy of another track only once the lead is decided, and only for one that goes with it.
//
// Both give way after the slot's deadline, if there is nothing better to vote for. See journal/provenance.md.
//
// Invariant: these rules only hold votes back, and choose among values that a ballot is free to propose. Safety does not rest on them.

// gathering is how the slot's other tracks stood at the last Step.
type gathering struct {
	Picked     outcome.Provenance                // for the whole slot
	PassedOver [outcome.Sites]outcome.Provenance // earlier picks that were not gathered in time; only the lead's are read

	leadIsOpen bool
	unsettled  bool         // the other tracks may yet show that another provenance is the one to publish
	mayMix     moment       // and a peer has been in reach
	settled    moment       // on the present pick
	awaited    moment       // its tracks, with nothing else in their way
	lastVote   paxos.Ballot // one above the highest in which a peer is known to have voted
}

// AwaitsTracks reports whether news of the slot's other tracks could end a wait of the last Step.
func (c *Contest) AwaitsTracks() bool { return c.leadIsOpen }

// followPick brings the gathering up to date.
func (c *Contest) followPick(sc *Scene) {
	pick := &sc.Pick
	if c.leadIsOpen && !pick.LeadIsOpen {
		c.changedAt, c.settled = sc.Now, moment{} // whoever was next to vote could not until now
	}
	if pick.Provenance != c.Picked {
		c.Picked, c.contested, c.settled, c.awaited = pick.Provenance, moment{at: sc.Now}, moment{}, moment{} // its copies have their own time to come
	}
	inReach := c.hasLivePeer(sc)
	c.leadIsOpen = pick.LeadIsOpen
	c.mayMix.note(inReach && (pick.LeadIsOpen || !c.Picked.IsZero()), sc.Now)
	c.unsettled = pick.LeadIsOpen && pick.Unsettled && !c.pastDeadline(sc) && c.Mine().Stage <= paxos.NoCopy
	c.settled.note(inReach && !c.unsettled && !c.Picked.IsZero(), sc.Now)
	if !pick.LeadIsOpen || !inReach {
		return
	}
	if !sc.Old {
		sc.Due = min(sc.Due, sc.Now+Chores) // peers' records of the other tracks do not step this one
	}
	if sc.IsLead {
		c.passOverLatePick(sc)
	}
}

// passOverLatePick turns from a pick whose tracks do not come, if another provenance is whole. A peer's new vote gives
// its provenance another turn, or two sites could each pass over the other's.
func (c *Contest) passOverLatePick(sc *Scene) {
	pick := &sc.Pick
	for _, peer := range c.Others() {
		r := &c.Records[peer]
		if !r.Voted || r.VotedIn < c.lastVote || !c.inTouch(sc, peer) {
			continue
		}
		c.lastVote, c.awaited = r.VotedIn+1, moment{}
		i := slices.Index(c.PassedOver[:], r.Vote.Provenance)
		if i >= 0 {
			c.PassedOver[i], sc.Due = outcome.Provenance{}, sc.Now
		}
	}
	lacks := c.settled.set && !pick.HasGathered(c.Picked) && !slices.Contains(c.PassedOver[:], c.Picked)
	c.awaited.note(lacks && !pick.Comparing, sc.Now)
	if c.awaited.set && pick.Rivalled && sc.outOfTime(sc.Now-c.awaited.at) {
		copy(c.PassedOver[1:], c.PassedOver[:])
		c.PassedOver[0], sc.Due = c.Picked, sc.Now
	}
}

// pastDeadline reports whether the slot is overdue, and the peers have had time to say what they have of it.
func (c *Contest) pastDeadline(sc *Scene) bool {
	return sc.Overdue && c.mayMix.set && sc.over(sc.Now-c.mayMix.at, sc.RepairAfter)
}

// isOdd reports whether v does not go with the slot's pick.
func (sc *Scene) isOdd(v outcome.Value) bool { return !v.Provenance.GoesWith(sc.Pick.Provenance) }

// keepsSlotWhole reports whether the two rules let this site vote for v now.
func (c *Contest) keepsSlotWhole(sc *Scene, v outcome.Value) bool {
	pick := &sc.Pick
	switch {
	case v.Provenance.IsZero():
		return true
	case !pick.LeadIsOpen:
		return !sc.isOdd(v) || c.pastDeadline(sc) && (c.isBoundTo(sc, v) || c.givesUpPick(sc))
	case !sc.IsLead:
		return false
	case pick.HasGathered(v.Provenance):
		return true
	case !c.pastDeadline(sc):
		return false
	case sc.isOdd(v):
		return c.isBoundTo(sc, v) || !pick.HasGathered(pick.Provenance) && c.waitedInVain(sc)
	}
	return !pick.Rivalled || c.waitedInVain(sc)
}

// keepsOfferForLead reports whether v is a peer's copy of the inactive input, which the lead may yet be decided against. A site has
// only one offer, and will need it then. The peer's own offer lets the others gather v meanwhile.
func (c *Contest) keepsOfferForLead(sc *Scene, v outcome.Value) bool {
	if sc.IsLead || !sc.Pick.LeadIsOpen || !sc.Pick.Inactive || v == sc.OwnCopy {
		return false
	}
	return c.anyPeer(func(peer outcome.Site) bool {
		return c.Records[peer].Offer.Value == v && !c.Lost[peer] && sc.Peers[peer].Prompt
	})
}

// shuns reports whether a new ballot should put another value in v's place.
func (c *Contest) shuns(sc *Scene, v outcome.Value) bool {
	return sc.isOdd(v) && !c.keepsSlotWhole(sc, v)
}

// isBoundTo reports whether every ballot that this site could hold would have to keep v's provenance.
func (c *Contest) isBoundTo(sc *Scene, v outcome.Value) bool {
	for _, peer := range c.Others() {
		kept, bound := c.Binding(peer)
		if c.mayVote(sc, peer) && (!bound || kept.Provenance != v.Provenance) {
			return false
		}
	}
	return true
}

// waitedInVain reports whether a segment's time since the deadline has not brought the pick, and nothing is on its way.
// For example, each site has stated a copy that its disk never took.
func (c *Contest) waitedInVain(sc *Scene) bool {
	since := max(c.settled.at, c.overdue.at)
	return c.settled.set && sc.over(sc.Now-since, sc.Segment) && c.quiet(sc, sc.RepairAfter) && !sc.Pick.Fetching
}

// givesUpPick reports whether no copy that goes with the pick can be expected any more.
func (c *Contest) givesUpPick(sc *Scene) bool {
	return !c.pickIsInReach(sc) || sc.pickedCopy().IsGap() && c.waitedInVain(sc)
}

// pickIsInReach reports whether this site or a peer that delivers has a copy that goes with the pick.
func (c *Contest) pickIsInReach(sc *Scene) bool {
	for _, peer := range c.Others() {
		stated := sc.Evidence != nil && sc.Evidence.Set[peer].Provenance() == sc.Pick.Provenance
		if stated && c.delivers(sc, peer) || !c.pickedCopyAt(sc, peer).IsGap() && !c.failing(sc, peer) {
			return true
		}
	}
	return !sc.pickedCopy().IsGap()
}

// pickedCopy returns a copy on this site's disk that goes with the pick, or else a gap.
func (sc *Scene) pickedCopy() outcome.Value {
	for _, v := range sc.Held {
		if !sc.isOdd(v) {
			return v
		}
	}
	return outcome.Value{}
}

// pickedCopyAt returns one that a peer in reach has said it has, or else a gap.
func (c *Contest) pickedCopyAt(sc *Scene, peer outcome.Site) outcome.Value {
	offer, lent := c.Records[peer].Offer.Value, c.Lent[peer]
	switch {
	case !offer.IsGap() && !sc.isOdd(offer) && sc.Peers[peer].Live && !c.Lost[peer]:
		return offer
	case !sc.isOdd(lent) && sc.Peers[peer].Lends:
		return lent
	}
	return outcome.Value{}
}

// Alternative returns a copy that goes with the pick, if this site has spent its offer on one that does not, or else a gap.
// The site lends that copy, and may propose it.
func (c *Contest) Alternative(sc *Scene) outcome.Value {
	if !sc.isOdd(c.Records[c.Me].Offer.Value) {
		return outcome.Value{}
	}
	return sc.pickedCopy()
}

// orGather returns the fetch that the track itself wants, unless this site lacks a copy of the pick and can get one.
// Where no site is known to differ, the routes have their usual time first.
func (c *Contest) orGather(sc *Scene, wanted Fetch, fetches bool) (Fetch, bool) {
	if !c.settled.set || !sc.pickedCopy().IsGap() || fetches && !sc.isOdd(wanted.Value) {
		return wanted, fetches
	}
	if !sc.Pick.Mixed && (!sc.Pick.LeadIsOpen || !sc.over(sc.Now-c.settled.at, sc.routeWait())) {
		return wanted, fetches
	}
	for _, site := range sc.Order {
		if site == c.Me {
			continue
		}
		v, d := c.pickedCopyAt(sc, site), c.deliveries[site]
		switch {
		case v.IsGap():
		case d.running && !c.failing(sc, site):
			return wanted, fetches
		case d.idle(sc) && !c.failing(sc, site):
			return Fetch{v, site}, true
		}
	}
	return wanted, fetches
}
