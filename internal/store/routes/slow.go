package routes

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// A channel keeps off the routes that would get its slots decided clearly later than others (estimate.go). Among the
// rest it goes by its order, so that bytes are spread over the links. journal/routes-by-time.md has the reasons.

// slowRoutes is what a channel knows of which those are.
//
// Invariant: only the first site in the channel's order changes them, and from a slot that is still to begin. So all
// three turn at one slot, and sites whose measures differ do not overrule each other.
type slowRoutes struct {
	wire.SlowRoutes
	before wire.Routes // those of earlier slots

	comparedAt time.Duration
	streak     int            // comparisons in a row that came out otherwise
	penalty    health.Penalty // a link or a disk may be quick only for as long as it is avoided
}

func (s *slowRoutes) at(n timeline.Slot) wire.Routes {
	if n < s.From {
		return s.before
	}
	return s.Routes
}

func (s *slowRoutes) adopt(next wire.SlowRoutes) {
	if next.Version > s.Version || next.Version == s.Version && slices.Compare(next.Routes[:], s.Routes[:]) > 0 {
		s.before, s.SlowRoutes, s.streak = s.Routes, next, 0
	}
}

// CompareRoutes reads the source's time at the sites that have input, away from a slot's end, when queues are shortest.
// Nothing changes while a site is away.
func (ch *Channel) CompareRoutes() {
	if !ch.supply.HasInput() {
		ch.supply.ReadInputs() // its clock may have drifted while no site had any, and must be set before it gives a slot up
	}
	if ch.Clock.Since(ch.slow.comparedAt) < policy.CompareEvery || !ch.mayPardon() || ch.Clock.Overloaded() {
		return
	}
	ch.slow.comparedAt = ch.Clock.Now.Mono
	inputs := ch.supply.ReadInputs()
	ch.learnDiffering(inputs.Differ)
	judges := ch.Cluster.Preference(ch.Cfg, ch.Slot())[0] == ch.Site
	allPresent := inputs.Peers == len(ch.Cluster.EncodingSites())-1 && ch.supply.Fed()
	if !judges || !allPresent || ch.Differing()|inputs.Differ == 0 {
		ch.slow.streak = 0
		return
	}
	m := measures{behind: inputs.Behind}
	for site, p := range ch.MembershipAt(ch.Slot()).Peers {
		m.delays[site] = ch.supply.StatedBy(p).Delays
	}
	m.delays[ch.Site] = ch.delays()
	if ch.grave() != 0 && m.delays != [outcome.Sites]wire.Delays{} {
		ch.slow.streak = 0 // they are a stall's or an outage's, which its ejection sees to
		return
	}
	ch.judgeRoutes(&m)
}

// learnDiffering takes the tracks whose copies a peer has found to differ. A sender is offered nothing but its own bytes,
// so it has to be told, or it would take no stream when the route turns.
func (ch *Channel) learnDiffering(tracks uint32) {
	if tracks&^ch.Differing() == 0 {
		return
	}
	sites := ch.Sites(ch.Slot())
	if route, ok := sites.Route(0); ok && route.Sender == ch.Site {
		for i, t := range ch.Tracks {
			t.Differs = t.Differs || tracks&(1<<i) != 0
		}
	}
}

// judgeRoutes takes one comparison.
func (ch *Channel) judgeRoutes(m *measures) {
	s, now := &ch.slow, ch.Clock.Now.Mono
	found := m.slowRoutes(ch.Site, s.Routes)
	if tiebreaker, ok := ch.Cluster.Tiebreaker(); ok {
		found = m.slowerWay(tiebreaker, s.Routes)
	}
	both := found.Union(s.Routes)
	if s.streak++; found == s.Routes || both == s.Routes && s.penalty.Applies(now) {
		s.streak = 0
	}
	// A channel that is just going on air has no steady pictures to keep.
	isNew := s.Version == 0 && ch.Slot() < ch.Cfg.First+ch.Cfg.Slots(policy.Comparisons)
	if s.streak == 0 || s.streak < policy.Comparisons && !isNew {
		return
	}
	if both != s.Routes && !isNew {
		s.penalty.Impose(now, policy.FirstEjection)
	}
	earliest := ch.SlotAt(ch.Now() - slices.Min(m.behind[:]))
	s.adopt(wire.SlowRoutes{Version: s.Version + 1, Routes: found, From: earliest + ch.Cfg.Slots(1) + 1})
}

// order returns the order of sites for slot n. It starts with the first route that is not slow, has no drained site or tiebreaker, and has no sender
// in passedOver. A channel that gives its own order keeps its sender, and the next sender if that one is passed over.
func (ch *Channel) order(n timeline.Slot, passedOver outcome.SiteSet) [outcome.Sites]outcome.Site {
	order, slow := ch.Cluster.Preference(ch.Cfg, n), ch.slow.at(n)
	if slow == (wire.Routes{}) {
		return order
	}
	senders := order[:1]
	if ch.Cfg.Spread() {
		senders = order[:]
	}
	for _, sender := range senders {
		for _, receiver := range order {
			avoided := ch.isAvoided(sender, n) || ch.isAvoided(receiver, n)
			if sender != receiver && !slow[sender].Has(receiver) && !passedOver.Has(sender) && !avoided {
				return policy.Route{Sender: sender, Receiver: receiver}.Order()
			}
		}
	}
	return order
}

// ejectSlowPairs has two sites eject each other if they are slow both ways, so that one site's passing complaint does not bring
// the route back to them. But a site that both others eject is worse than slow. So is one that ejects both, and a drained sender.
func ejectSlowPairs(sites *policy.Sites, slow wire.Routes) {
	if slow == (wire.Routes{}) {
		return
	}
	for site := range outcome.Site(outcome.Sites) {
		a, b := site.Others()
		own := sites.Peers[site].Ejects
		ejectedByBoth := sites.Peers[a].Ejects.Has(site) && sites.Peers[b].Ejects.Has(site)
		if ejectedByBoth || own.Has(a) && own.Has(b) {
			return
		}
	}
	ejected := *sites
	for site := range outcome.Site(outcome.Sites) {
		ejected.Peers[site].Ejects |= slow.BothWays(site)
	}
	route, found := ejected.Route(0)
	if !found || !sites.Peers[route.Sender].Drained {
		*sites = ejected
	}
}
