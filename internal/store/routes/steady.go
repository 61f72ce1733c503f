package routes

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Working out a route reads a dozen parts of a channel, and a slot asks for it thirty times. While nothing changes, the answer
// is the same each time and for every track. So it is kept.

// keptRoute is the route of one slot, with what it was worked out from.
type keptRoute struct {
	basis  basis
	route  policy.Route
	steady bool
}

// basis is all that can change a route between two calls of ForgetRoutes.
type basis struct {
	slot         timeline.Slot
	reconsidered uint64
	aside        outcome.SiteSet
	standings    [outcome.Sites]health.Standing
}

// ForgetRoutes must follow a change of this store's own hints.
func (ch *Channel) ForgetRoutes() { clear(ch.kept[:]) }

// SteadyRoute returns the route of slot n, if that is the same for every track and only its two ends have work to do.
// It is then what SitesOf gives.
func (ch *Channel) SteadyRoute(n timeline.Slot) (route policy.Route, steady bool) {
	now := basis{slot: n, reconsidered: ch.Reconsidered, aside: ch.StandingAside(n)}
	for site, p := range ch.MembershipAt(n).Peers {
		if p.IsQuiet() { // the third site may have to hedge
			return route, false
		}
		now.standings[site] = p.Standing()
	}
	if ch.Self.Starting() || ch.Cluster.Standby || ch.Comparison.HasAnyEvidence() {
		return route, false
	}
	kept := &ch.kept[n&1]
	if kept.basis != now {
		sites := ch.Sites(n)
		route, found := sites.Route(0)
		*kept = keptRoute{now, route, found && ch.isSameForAllTracks(n)}
	}
	return kept.route, kept.steady
}

// isSameForAllTracks reports whether every site's copies of slot n still count. Those of a feed may differ in their input.
func (ch *Channel) isSameForAllTracks(n timeline.Slot) bool {
	for site := range outcome.Site(outcome.Sites) {
		if !ch.Cfg.Trusts(site, n) {
			return false
		}
	}
	return ch.Cfg.Feed == nil && !ch.supply.HasIncomplete(n)
}

// RouteOf returns the route of one track's slot n, on which no site in empty is the sender.
func (ch *Channel) RouteOf(t *slots.Track, n timeline.Slot, empty outcome.SiteSet) (policy.Route, bool) {
	if route, steady := ch.SteadyRoute(n); steady && empty == 0 {
		return route, true
	}
	sites := ch.SitesOf(t, n)
	return sites.Route(empty)
}
