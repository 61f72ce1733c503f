package routes

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// StandingAside returns the sites whose voters have asked to go last for slot n, because they are behind.
func (ch *Channel) StandingAside(n timeline.Slot) (sites outcome.SiteSet) {
	for site, p := range ch.MembershipAt(n).Peers {
		var aside wire.Aside
		if outcome.Site(site) == ch.Site {
			aside = ch.Self.Aside
		} else if p != nil {
			aside = p.Aside
		}
		if aside.IsSet() && aside.Covers(ch.Cfg.Start(n+1).UnixMilli()) {
			sites = sites.With(outcome.Site(site))
		}
	}
	return sites
}

// putAside moves those sites down an order, but not past a drained site or a tiebreaker. A channel that gives its own order keeps its sender.
func (ch *Channel) putAside(order [outcome.Sites]outcome.Site, n timeline.Slot) [outcome.Sites]outcome.Site {
	aside, movable := ch.StandingAside(n), order[:]
	if aside == 0 {
		return order
	}
	if !ch.Cfg.Spread() {
		movable = order[1:]
	}
	demotion := func(site outcome.Site) int {
		switch {
		case ch.isAvoided(site, n):
			return 2
		case aside.Has(site):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(movable, func(a, b outcome.Site) int { return demotion(a) - demotion(b) })
	return order
}

func (ch *Channel) isAvoided(site outcome.Site, n timeline.Slot) bool {
	return ch.Cluster.Drained(site, ch.Cfg, n) || ch.IsTiebreaker(site)
}
