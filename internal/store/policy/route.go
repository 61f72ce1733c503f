package policy

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Route is the way that a slot's bytes take when encoders differ. The sender offers its own copy. The
// receiver reads that copy as it is made and offers it too, in place of its own, so ballot 0 decides.
//
// Each site works the route out alone. Sites that disagree lose time and bytes, and then hold a ballot.
type Route struct{ Sender, Receiver outcome.Site }

// Order returns the route's ends, and then the third site.
func (r Route) Order() [outcome.Sites]outcome.Site {
	return [...]outcome.Site{r.Sender, r.Receiver, r.Sender.Third(r.Receiver)}
}

// Route returns the first pair of sites, in order of preference, that can both vote and do not eject
// each other. If all such pairs do, the first is as good as any. No site in empty is the sender.
func (s *Sites) Route(empty outcome.SiteSet) (best Route, found bool) {
	const (
		apart   = 8 // a pair with no link decides nothing
		unfed   = 4 // a sender with nothing to send is worse than a drained one
		drained = 2
		slow    = 1
	)
	least := apart + unfed + drained + slow + 1
	for _, sender := range s.Order {
		for _, receiver := range s.Order {
			from, to := &s.Peers[sender], &s.Peers[receiver]
			if sender == receiver || empty.Has(sender) || from.Outranked || !from.ready() || !to.ready() {
				continue
			}
			flaws := 0
			if s.apart(sender, receiver) {
				flaws += apart
			}
			if from.Ejects.Has(sender) {
				flaws += unfed
			}
			if from.Drained {
				flaws += drained
			}
			if from.Ejects.Has(receiver) || to.Ejects.Has(sender) {
				flaws += slow
			}
			if flaws == 0 {
				return Route{sender, receiver}, true
			}
			if flaws < least {
				best, found, least = Route{sender, receiver}, true, flaws
			}
		}
	}
	return best, found
}

// apart reports whether two sites have both said that they are not in touch. This site's own links are known at first hand.
func (s *Sites) apart(a, b outcome.Site) bool {
	return s.Peers[a].Unreached.Has(b) && s.Peers[b].Unreached.Has(a)
}

// Standby returns the ends of a route whose bytes the third site should have at hand, so that whichever
// end dies, the next route's stream is already running. It spares a link that is ejected.
func (s *Sites) Standby(r Route, third outcome.Site) (from outcome.SiteSet) {
	for _, end := range [...]outcome.Site{r.Sender, r.Receiver} {
		if !s.Peers[end].Ejects.Has(third) && !s.Peers[third].Ejects.Has(end) {
			from = from.With(end)
		}
	}
	return from
}

// Empty returns the sites that have said that they have no copy of the slot to send.
func (c *Contest) Empty() (empty outcome.SiteSet) {
	for site := range c.Records {
		if r := &c.Records[site]; !r.Offered() && r.Stage != paxos.Waiting {
			empty = empty.With(outcome.Site(site))
		}
	}
	return empty
}

// Offering returns the sites that have made their offers.
func (c *Contest) Offering() (sites outcome.SiteSet) {
	for site := range outcome.Site(outcome.Sites) {
		if c.Records[site].Offered() {
			sites = sites.With(site)
		}
	}
	return sites
}

func (p *Peer) ready() bool { return p.Prompt && !p.Starting && !p.FetchFailing && !p.RanksLast }

// Rank puts the route's ends first in the order, so that a ballot too passes over a site that is ejected.
func (s *Sites) Rank() {
	if r, ok := s.Route(0); ok {
		s.Order = r.Order()
		return
	}
	if i := slices.IndexFunc(s.Order[:], func(site outcome.Site) bool { return s.Peers[site].FetchFailing }); i >= 0 {
		s.Order[i], s.Order[outcome.Sites-1] = s.Order[outcome.Sites-1], s.Order[i]
	}
	// A leader votes first. One that is starting would keep a site that can vote now from doing so, and that site may not stay.
	if i := slices.IndexFunc(s.Order[:], func(site outcome.Site) bool { return s.Peers[site].ready() }); i > 0 {
		s.Order[0], s.Order[i] = s.Order[i], s.Order[0]
	}
}

// follow returns the slot's route while that is still the way to decide it, and notes in c.Tardy a
// site that has let this one wait too long.
func (c *Contest) follow(sc *Scene) (Route, bool) {
	c.Turned = false
	if !c.firstCopy.set || !sc.Unmatched && !c.differingOffers(sc) {
		return Route{}, false
	}
	r, ok := c.aroundOffers(sc)
	c.Turned = ok
	if c.Mine().Promised > 0 {
		return Route{}, false
	}
	if !ok {
		r, ok = sc.Route(c.Empty())
	}
	// The third site's ballot is no reason to leave it. That site may be just back, and know no better.
	if !ok || c.Records[r.Sender].Promised > 0 || c.Records[r.Receiver].Promised > 0 {
		return Route{}, false
	}
	// A route that has just replaced another has its own time to wait.
	if r != c.route && sc.onTime() {
		c.route, c.routedAt = r, sc.Now
	}
	sent, received := c.Records[r.Sender], c.Records[r.Receiver]
	switch {
	case received.Offered() && received.Offer != sent.Offer:
		return Route{}, false
	case received.Stage == paxos.Abstains:
		return Route{}, false
	case !received.Offered() && received.Stage == paxos.GivenUp && c.Me != r.Receiver && !sc.Old:
		return Route{}, false // it has written the sender off, and the edge cannot wait for it to learn better
	case !sent.Offered():
		if sc.over(sc.Now-max(c.firstCopy.at, c.routedAt), sc.routeWait()) && !c.isOnlyUndrained(sc, r.Sender) {
			c.blame(sc, r.Sender)
			return Route{}, false
		}
	case sc.over(sc.Now-max(c.offered[r.Sender].at, c.routedAt), c.crossingWait(sc, r.Receiver)):
		if c.Me == r.Sender && !received.Offered() {
			c.blame(sc, r.Receiver)
		}
		return Route{}, false
	}
	return r, true
}

// isOnlyUndrained reports whether a late sender is still worth waiting for, because only drained sites could take its place.
// Unless it has said that its encoder is not delivering, it has until the slot's deadline.
// One that has been in time has until just one more route can be tried by the last deadline.
func (c *Contest) isOnlyUndrained(sc *Scene, sender outcome.Site) bool {
	from := &sc.Peers[sender]
	if from.Drained || from.Ejects.Has(sender) {
		return false
	}
	for site := range outcome.Site(outcome.Sites) {
		hasCopy := c.hadCopy[site].set || site == c.Me && sc.hasCopy()
		if hasCopy && !sc.Peers[site].Drained {
			return false
		}
	}
	limit := Deadline(sc.Segment)
	if from.InTime {
		limit = max(limit, LastDeadline(sc.Segment)-sc.routeWait())
	}
	return !sc.over(max(sc.Late, sc.Now-c.firstCopy.at), limit)
}

// onTime reports whether the slot is at the live edge. Later ones come in crowds, and say nothing of a site.
func (sc *Scene) onTime() bool { return sc.Late < sc.Segment }

// blame notes a late site, unless there is no other to turn to: the two are then carrying the third's share.
func (c *Contest) blame(sc *Scene, site outcome.Site) {
	if site != c.Me && sc.onTime() && sc.Peers[c.Third(site)].ready() {
		c.Tardy = c.Tardy.With(site)
	}
}

// stepsIn reports whether a third site on standby should give the vote that either end of the route is slow to. It has the
// sender's bytes at hand, so this costs a write to disk, and does not wait for anyone to be suspected.
func (c *Contest) stepsIn(sc *Scene, r Route) bool {
	hasBytes := sc.OnStandby && sc.onTime() && c.Me != r.Sender && sc.Standby(r, c.Me).Has(r.Sender)
	return hasBytes && sc.over(sc.Now-c.offered[r.Sender].at, StepIn)
}
