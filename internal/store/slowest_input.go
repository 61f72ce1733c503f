package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// A slot cannot be listed before its sender has had the last frame. So on a channel that gives no order, a site
// whose input is steadily well behind both others' is a receiver where it would have been the sender.
// journal/late-and-spoiled-inputs.md says why it is not put last.

// lagging is what a channel knows of whose input is behind.
//
// Invariant: a site names or clears only itself, and from a slot that is still to begin. So all three turn at one slot.
type lagging struct {
	wire.SlowestInput
	before outcome.SiteSet // the slowest-input site of earlier slots

	leads  [outcome.Sites]lead
	toldAt time.Duration
	streak int // comparisons in a row that spoke against the present slowest-input site
}

// lead is how far a peer's input was ahead of this site's.
type lead struct {
	by    time.Duration
	fresh bool // it has not been counted yet
}

func (l *lagging) at(n timeline.Slot) outcome.SiteSet {
	if n < l.From {
		return l.before
	}
	return l.Site
}

func (l *lagging) adopt(next wire.SlowestInput) {
	if next.Version > l.Version || next.Version == l.Version && next.Site > l.Site {
		l.before, l.SlowestInput, l.streak = l.Site, next, 0
	}
}

// hearInput takes a peer's time. A message that queued makes the peer look later, which never makes this site a slowest-input site.
func (ch *channel) hearInput(p *peer, m *wire.Input) {
	ch.lagging.adopt(m.SlowestInput)
	ch.takePeerClockOffset(p, m.Now)
	ch.lagging.leads[p.site] = lead{m.Now + p.pace.best/2 - ch.now(), true}
	// A sender is offered nothing but its own bytes, so it has to be told, or it would take no stream when the route turns.
	sites := ch.sites(ch.slot())
	if route, ok := sites.Route(0); ok && route.Sender == ch.s.site {
		for i, t := range ch.tracks {
			t.differs = t.differs || m.Differ&(1<<i) != 0
		}
	}
}

// compareInputs judges this site's input and tells the peers its time, away from a slot's end, when queues are shortest.
func (ch *channel) compareInputs() {
	s, l := ch.s, &ch.lagging
	due := s.since(l.toldAt) >= policy.CompareEvery && ch.mayPardon() && !s.overloaded()
	if !due || ch.differing() == 0 && !ch.timeIsWanted() || !ch.fed() {
		return
	}
	ch.judgeInput()
	l.toldAt = s.now.Mono
	for _, p := range ch.membershipAt(ch.slot()).peers {
		if s.live(p) {
			ch.tell(p, &wire.Input{Now: ch.now(), Differ: ch.differing(), SlowestInput: l.SlowestInput})
		}
	}
}

// judgeInput needs word from both peers, so nothing changes while a site is away.
func (ch *channel) judgeInput() {
	l, me := &ch.lagging, ch.s.site
	a, b := &l.leads[(me+1)%outcome.Sites], &l.leads[(me+2)%outcome.Sites]
	if !a.fresh || !b.fresh {
		return
	}
	a.fresh, b.fresh = false, false
	overloaded, named := min(a.by, b.by), l.Site.Has(me)
	fallen, recovered := !named && overloaded >= policy.Lagging, named && overloaded < policy.Lagging/4
	if l.streak++; !fallen && !recovered {
		l.streak = 0
	}
	if l.streak < policy.Comparisons {
		return
	}
	next := wire.SlowestInput{Version: l.Version + 1, From: ch.slot() + ch.cfg.Slots(1) + 1}
	if fallen {
		next.Site = next.Site.With(me)
	}
	l.adopt(next)
}

// order returns the order of sites for slot n, with the slowest-input site no earlier than at that place, unless a drained site would pass it.
func (ch *channel) order(n timeline.Slot, place int) [outcome.Sites]outcome.Site {
	order, slowestInput := ch.s.cluster.Preference(ch.cfg, n), ch.lagging.at(n)
	for i := range place {
		if ch.cfg.Spread() && slowestInput.Has(order[i]) && !ch.s.cluster.Drained(order[i+1], ch.cfg, n) {
			order[i], order[i+1] = order[i+1], order[i]
		}
	}
	return order
}

// differing has a bit for each track whose copies differ.
func (ch *channel) differing() (tracks uint32) {
	for i, t := range ch.tracks {
		if t.differs {
			tracks |= 1 << i
		}
	}
	return tracks
}
