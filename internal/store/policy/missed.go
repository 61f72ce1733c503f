package policy

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// A site that ran through a pause has offered its own copy of every slot, and an offer is final. On its usual route such a slot
// would cost another site's upload, a fetch and often a ballot. So its route turns to the offer that is there, and it costs one fetch.
// That holds for small segments, whose cost is the processor's. Large ones keep their routes, which spread them over six links.

// aroundOffers returns the route of a slot that ended before this site met one that has offered it.
func (c *Contest) aroundOffers(sc *Scene) (Route, bool) {
	if sc.Evidence != nil { // the copies must be compared
		return Route{}, false
	}
	var passedOver outcome.SiteSet
	for site := range outcome.Site(outcome.Sites) {
		if !c.offeredApart(sc, site) {
			passedOver = passedOver.With(site)
		}
	}
	r, ok := sc.Route(passedOver)
	if !ok {
		return Route{}, false
	}
	sent, third := c.Records[r.Sender].Offer.Value, r.Sender.Third(r.Receiver)
	taken := c.Records[r.Receiver].Offered() && c.Records[r.Receiver].Offer.Value != sent
	free := !c.Records[third].Offered() && c.Records[third].Stage < paxos.GivenUp && sc.Peers[third].ready() && !sc.apart(r.Sender, third)
	if taken && free {
		r.Receiver = third
	}
	return r, true
}

// offeredApart reports whether a site has offered a small copy that can be had, of a slot that ended while it had no peer to second it.
func (c *Contest) offeredApart(sc *Scene, site outcome.Site) bool {
	offer := &c.Records[site].Offer
	if offer.IsGap() || offer.Size >= SmallSegment || sc.Peers[site].Drained || c.Lost[site] {
		return false
	}
	metSince := func(peer outcome.Site) bool { return !sc.Peers[peer].Live || sc.Late > sc.Now-sc.Peers[peer].Since }
	if site == c.Me {
		others := c.Others()
		return metSince(others[0]) && metSince(others[1])
	}
	return metSince(site) && c.delivers(sc, site)
}

// peersSuffice reports whether both peers have made the same offer of v, in a slot from a pause. They then decide it alone, though
// the route may have turned from the one that fetched v to this site. If their marks differ, this site's offer saves a ballot.
func (c *Contest) peersSuffice(sc *Scene, v outcome.Value) bool {
	others := c.Others()
	return c.Turned && c.suppliers(sc, v) > 1 && c.Records[others[0]].Offer == c.Records[others[1]].Offer
}

// crossingWait is how long a route's receiver has to second the sender's offer. A crowd of slots takes turns to fetch.
func (c *Contest) crossingWait(sc *Scene, receiver outcome.Site) time.Duration {
	if sc.Overloaded && !sc.Peers[receiver].Refuses { // a second fetch would wait in the same queues
		return max(sc.routeWait(), PresumedDown)
	}
	if c.Turned {
		return max(sc.routeWait(), 2*sc.patience())
	}
	return sc.routeWait()
}
