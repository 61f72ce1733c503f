package policy

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/gaprule"
)

// The store's straight path makes a few of Step's moves itself, with a scene that says nothing of the sites. This file says
// for how long that comes to the same, and keeps the timers, so that Step can take over at any moment.

// KeepsTo notes the time of any news, and reports whether the slot is still simply on its way along a route, and in time.
func (c *Contest) KeepsTo(sc *Scene, route Route) bool {
	if !c.knowsOnly(route) {
		return false
	}
	if c.watch(sc); !c.firstCopy.set {
		return false
	}
	if route != c.route {
		c.route, c.routedAt = route, sc.Now
	}
	if c.Why = gaprule.OwnEncoder; sc.hasCopy() {
		c.Why = gaprule.MediaExpected
	}
	waitsSince := c.firstCopy.at
	if c.offered[route.Sender].set {
		waitsSince = c.offered[route.Sender].at
	}
	return !sc.over(sc.Now-max(waitsSince, c.routedAt), sc.routeWait())
}

// knowsOnly reports whether the sites have said nothing but the sender's offer, and their own offers of that and votes for it.
// The third site may also have said "no copy", as a tiebreaker always does.
func (c *Contest) knowsOnly(route Route) bool {
	sent := &c.Records[route.Sender].Offer
	for site := range outcome.Site(outcome.Sites) {
		r := &c.Records[site]
		isNeeded := site == route.Sender || site == route.Receiver || site == c.Me
		agrees := r.Promised == 0 && (!r.Offered() || r.Offer == *sent) && (r.Stage == paxos.Waiting || !isNeeded)
		isSound := c.Lent[site].IsGap() && !c.Lost[site] && c.Flaws[site] == 0 && c.deliveries[site].wasted == 0
		if !agrees || !isSound {
			return false
		}
	}
	return sent.Provenance.IsZero() && c.Reprieved == 0
}
