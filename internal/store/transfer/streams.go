package transfer

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/routes"
)

// subscriptions is a track's Streams of one slot.
type subscriptions struct {
	slot timeline.Slot
	from [outcome.Sites]string // by store, since a site's membership may change hands meanwhile
}

// Subscribed reports whether Subscribe has found a route for slot n.
func (t *Track) Subscribed(n timeline.Slot) bool { return t.subscribed[n&1].slot == n }

// Subscribe has slot n streamed here if its route calls for that, and ends the streams that it no longer does.
func (t *Track) Subscribe(n timeline.Slot) {
	var empty, offered outcome.SiteSet
	if r := t.Open().At(n); r != nil {
		empty, offered = r.Val.Empty(), r.Val.Offering()
	}
	var sites policy.Sites // a steady route has no use for them
	route, ok := t.ch.routes.SteadyRoute(n)
	if !ok || !t.Differs || empty != 0 {
		if sites = t.ch.routes.SitesOf(t.Track, n); !routes.Unmatched(t.Track, &sites) {
			return
		}
		route, ok = sites.Route(empty)
	}
	if s, left := t.ch.scheduler, -t.ch.Late(n); left > policy.Chores && s.endsInBurst(t.ch.Channel) {
		s.hush(left)
	}
	t.ch.routes.Follow(t.Track, n, route)
	survivor, hedges := sites.Hedge(route, t.ch.Site)
	hedges = hedges && !t.ch.Cluster.Standby && t.ch.Late(n)+t.ch.Trails > -policy.StreamLead // an earlier death leaves time enough
	switch {
	case ok && hedges && !offered.Has(survivor):
		t.Stream(n, outcome.Only(survivor)&^empty, true)
	case !ok, offered.Has(route.Sender): // a fetch takes over from here
	case route.Receiver == t.ch.Site && t.yieldsToLastSlot(n, route.Sender):
		t.Stream(n, 0, false)
	case route.Receiver == t.ch.Site:
		t.Stream(n, outcome.Only(route.Sender), false)
	case route.Sender != t.ch.Site && t.ch.Cluster.Standby:
		t.Stream(n, sites.Standby(route, t.ch.Site)&^empty, true)
	default:
		t.Stream(n, 0, false)
	}
}

// yieldsToLastSlot reports whether slot n's route has turned to a sender while the slot before is still undecided. That one's
// bytes probably have to cross the same link, and viewers are waiting for them.
func (t *Track) yieldsToLastSlot(n timeline.Slot, sender outcome.Site) bool {
	turned := t.Subscribed(n) && t.subscribed[n&1].from[sender] == ""
	return turned && t.Awaits(n-1) && t.ch.Late(n-1) < t.ch.Cfg.Duration()/3
}

// Stream has slot n come from just those sites. A stream that is no longer wanted is ended, since
// its link may be the one that is sick.
func (t *Track) Stream(n timeline.Slot, from outcome.SiteSet, standby bool) {
	had := &t.subscribed[n&1]
	if had.slot != n {
		*had = subscriptions{slot: n}
	}
	if t.ch.retention.AwaitsEarlierSpan(n) {
		from = 0
	}
	ref := t.Ref(n)
	for site, p := range t.ch.MembershipAt(n).Peers {
		var wanted string
		if p != nil && from.Has(outcome.Site(site)) {
			wanted = p.Name
		}
		if old := had.from[site]; old != wanted && old != "" {
			t.ch.scheduler.host.Stream(Stream{Ref: ref, From: old, Standby: standby, Cancel: true})
		}
		if had.from[site] != wanted && wanted != "" {
			t.ch.scheduler.streamed++
			t.ch.scheduler.host.Stream(Stream{Ref: ref, From: wanted, Standby: standby})
		}
		had.from[site] = wanted
	}
}
