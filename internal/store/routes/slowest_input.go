package routes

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

	comparedAt time.Duration
	streak     int // comparisons in a row that spoke against the present slowest-input site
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

// CompareInputs compares the source's time at the sites that have input, away from a slot's end, when queues are shortest.
// A heartbeat that queued makes its sender look later, which never makes this site the slowest.
func (ch *Channel) CompareInputs() {
	l := &ch.lagging
	if ch.Clock.Since(l.comparedAt) < policy.CompareEvery || !ch.mayPardon() || ch.Clock.Overloaded() {
		return
	}
	l.comparedAt = ch.Clock.Now.Mono
	inputs := ch.supply.ReadInputs()
	ch.learnDiffering(inputs.Differ)
	if inputs.Peers == outcome.Sites-1 && ch.Differing() != 0 && ch.supply.Fed() { // nothing changes while a site is away
		ch.judgeInput(inputs.Behind)
	}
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

// judgeInput takes how far this site's input is behind the later of the other two.
func (ch *Channel) judgeInput(behind time.Duration) {
	l, me := &ch.lagging, ch.Site
	named := l.Site.Has(me)
	fallen, recovered := !named && behind >= policy.Lagging, named && behind < policy.Lagging/4
	if l.streak++; !fallen && !recovered {
		l.streak = 0
	}
	if l.streak < policy.Comparisons {
		return
	}
	next := wire.SlowestInput{Version: l.Version + 1, From: ch.Slot() + ch.Cfg.Slots(1) + 1}
	if fallen {
		next.Site = next.Site.With(me)
	}
	l.adopt(next)
}

// order returns the order of sites for slot n, with the slowest-input site no earlier than at that place, unless a drained site would pass it.
func (ch *Channel) order(n timeline.Slot, place int) [outcome.Sites]outcome.Site {
	order, slowestInput := ch.Cluster.Preference(ch.Cfg, n), ch.lagging.at(n)
	for i := range place {
		if ch.Cfg.Spread() && slowestInput.Has(order[i]) && !ch.Cluster.Drained(order[i+1], ch.Cfg, n) {
			order[i], order[i+1] = order[i+1], order[i]
		}
	}
	return order
}
