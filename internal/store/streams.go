package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
)

// subscriptions is a track's Streams of one slot.
type subscriptions struct {
	slot timeline.Slot
	from [outcome.Sites]string // by store, since a site's membership may change hands meanwhile
}

// subscribe has the slot that is being made streamed here, if this site is its route's receiver or
// stands by to be. So too the one before, whose route may turn to a sender that is still making it.
// A store that is behind has no use for a head start.
func (ch *channel) subscribe() {
	s, next := ch.s, ch.SlotAt(ch.Now()+policy.Chores)
	for n := max(next-1, 0); n <= next; n++ {
		if ch.Late(n) > s.cluster.RepairAfter || n >= ch.Cfg.End || s.clock.Overloaded() {
			continue
		}
		if role, _ := ch.voters.RoleAt(n); role != slots.Voter {
			continue
		}
		for _, t := range ch.tracks {
			if t.Awaits(n) && (n == next || t.subscribed[n&1].slot == n) {
				t.subscribe(n)
			}
		}
	}
}

func (t *track) subscribe(n timeline.Slot) {
	s, sites := t.ch.s, t.ch.routes.SitesOf(t.Track, n)
	if !routes.Unmatched(t.Track, &sites) {
		return
	}
	if left := -t.ch.Late(n); left > policy.Chores {
		s.hush(left)
	}
	var contest policy.Contest
	if r := t.Open().At(n); r != nil {
		contest.Records = r.Val.Records
	}
	empty := contest.Empty()
	switch route, ok := sites.Route(empty); {
	case !ok, contest.Records[route.Sender].Offered(): // a fetch takes over from here
	case route.Receiver == s.site:
		t.stream(n, outcome.SiteSet(0).With(route.Sender), false)
	case route.Sender != s.site && s.cluster.Standby:
		t.stream(n, sites.Standby(route, s.site)&^empty, true)
	default:
		t.stream(n, 0, false)
	}
}

// stream has slot n come from just those sites. A stream that is no longer wanted is ended, since
// its link may be the one that is sick.
func (t *track) stream(n timeline.Slot, from outcome.SiteSet, standby bool) {
	had := &t.subscribed[n&1]
	if had.slot != n {
		*had = subscriptions{slot: n}
	}
	ref := t.Ref(n)
	for site, p := range t.ch.MembershipAt(n).Peers {
		var wanted string
		if p != nil && from.Has(outcome.Site(site)) {
			wanted = p.Name
		}
		if old := had.from[site]; old != wanted && old != "" {
			t.ch.s.env.Stream(Stream{Ref: ref, From: old, Standby: standby, Cancel: true})
		}
		if had.from[site] != wanted && wanted != "" {
			t.ch.s.env.Stream(Stream{Ref: ref, From: wanted, Standby: standby})
		}
		had.from[site] = wanted
	}
}
