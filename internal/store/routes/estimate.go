package routes

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// measures is all that a route's time is worked out from.
type measures struct {
	behind [outcome.Sites]time.Duration // how much later than this site's each input is
	delays [outcome.Sites]wire.Delays
}

// decidedAt estimates when a route has a slot decided, from the slot's end at this site.
//
// The sender writes its copy and offers it. The receiver writes it too and votes, and the sender votes once it hears that.
// A receiver needs no input, but it has promised packagers not to vote until the slot has almost ended at its own.
func (m *measures) decidedAt(sender, receiver outcome.Site) time.Duration {
	oneWay := max(m.delays[sender].RoundTrips[receiver], m.delays[receiver].RoundTrips[sender], policy.UsualRoundTrip) / 2
	offerHeard := m.behind[sender] + m.writing(sender) + oneWay
	leaseOver := m.behind[receiver] - policy.LeaseMargin
	return max(offerHeard, leaseOver+oneWay) + m.writing(receiver) + oneWay
}

// writing is how long a site's disk holds a slot up, with a copy and then a record. What all disks share is the load's doing, and no route avoids it.
func (m *measures) writing(site outcome.Site) time.Duration {
	all := []time.Duration{m.delays[0].Write, m.delays[1].Write, m.delays[2].Write}
	slices.Sort(all)
	if write := m.delays[site].Write; write > 2*all[1] {
		return 2 * write
	}
	return 0
}

// slowRoutes returns the routes that are clearly later than those that would be left if the slowest site were dead.
// Both ways between the other two therefore stay in use, and so does every route that is about as quick.
// But a channel whose first site is of no use at either end must move anyway, so it takes the quickest way.
func (m *measures) slowRoutes(first outcome.Site, before wire.Routes) wire.Routes {
	pair := func(a, b outcome.Site) time.Duration { return max(m.decidedAt(a, b), m.decidedAt(b, a)) }
	slow := m.laterThan(min(pair(0, 1), pair(1, 2), pair(2, 0)), before)
	a, b := first.Others()
	if with := slow.BothWays(first); with.Has(a) && with.Has(b) {
		return m.laterThan(min(m.decidedAt(a, b), m.decidedAt(b, a)), before)
	}
	return slow
}

// slowerWay is slowRoutes for a cluster with a tiebreaker, which is never a way round. Only one direction between the other two can be slow.
func (m *measures) slowerWay(tiebreaker outcome.Site, before wire.Routes) (slow wire.Routes) {
	a, b := tiebreaker.Others()
	later := m.laterThan(min(m.decidedAt(a, b), m.decidedAt(b, a)), before)
	slow[a], slow[b] = later[a]&outcome.Only(b), later[b]&outcome.Only(a)
	return slow
}

// laterThan returns the routes that are clearly later than a time. One that was slow before must come closer to it.
func (m *measures) laterThan(limit time.Duration, before wire.Routes) (slow wire.Routes) {
	for sender := range outcome.Site(outcome.Sites) {
		for receiver := range outcome.Site(outcome.Sites) {
			allowed := policy.SlowRoute
			if before[sender].Has(receiver) {
				allowed /= 2
			}
			if sender != receiver && m.decidedAt(sender, receiver) > limit+allowed {
				slow[sender] = slow[sender].With(receiver)
			}
		}
	}
	return slow
}

// delays returns what this store's status should say of its disk and links.
func (ch *Channel) delays() wire.Delays {
	delays := wire.Delays{Write: ch.Self.SlowWrites()}
	for site, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p != nil {
			delays.RoundTrips[site] = p.SlowRoundTrips()
		}
	}
	return delays
}
