package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// ejection is one channel's judgement of the sites. A site is judged by what it delivers, whatever
// the cause: a slow link, disk, processor or input all show as a slot that had to wait for it. Each
// store's status says whom it ejects, so that all three choose the same policy.Route.
type ejecting struct {
	late [outcome.Sites]health.Penalty

	lateSlot timeline.Slot // the last whose own upload began later than a route waits
}

// eject passes over sites that were late. One that has just died is passed over anyway, until it is back.
// A store that is behind blames nobody.
func (ch *channel) eject(tardy outcome.SiteSet, sites *policy.Sites) {
	now := ch.Clock.Now.Mono
	for site := range outcome.Site(outcome.Sites) {
		p := &ch.ejecting.late[site]
		if !tardy.Has(site) || ch.Clock.Overloaded() || !sites.Peers[site].Prompt || p.Holds(now) {
			continue
		}
		p.Impose(now, policy.FirstEjection)
		ch.s.counters.Ejects++
		ch.Reconsider()
	}
}

// ejectionsToState returns whom this store says that it ejects.
func (ch *channel) ejectionsToState() outcome.SiteSet {
	ejections, stated := ch.ejections(), ch.supply.OwnHints().Ejects
	// An ejection that is lifted as another is imposed is lifted at once, since the route is moving anyway.
	if graver := ejections&^stated != 0; !graver && !ch.mayPardon() {
		ejections |= stated
	}
	return ejections
}

// ejects returns the sites that this store has reason to eject.
func (ch *channel) ejections() outcome.SiteSet {
	s, ejections := ch.s, ch.suspected()
	if ch.supply.Refusing() {
		return 1<<outcome.Sites - 1
	}
	if !ch.supply.Fed() || ch.ejecting.late[s.site].Holds(s.clock.Now.Mono) {
		ejections = ejections.With(s.site)
	}
	return ejections
}

// unreached returns the sites whose voters have not been live here for longer than a quick restart. A site that hears both ends of a cut link could not tell otherwise.
func (ch *channel) unreached() (sites outcome.SiteSet) {
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p != nil && !p.Live() && ch.Clock.RanSince(p.PromptAt) >= policy.RejoinSpread {
			sites = sites.With(p.Site)
		}
	}
	return sites
}

// judgeOwnUploads has the site eject itself as a sender while its uploads queue. Only it can tell that from a
// slow link, so this works with no third site to turn to, and no slot has to wait to show when it is over.
// One late slot may be a drop-out, so it takes two in a row.
func (ch *channel) judgeOwnUploads() {
	s, sh, n := ch.s, &ch.ejecting, ch.Slot()-1
	awaited := func(t *track) bool { return t.Differs && t.supply.Begun() < n && ch.Cfg.Carries(int(t.Index), n) }
	if n == sh.lateSlot || ch.Late(n) < 2*s.cluster.RepairAfter || !slices.ContainsFunc(ch.tracks, awaited) {
		return
	}
	if n == sh.lateSlot+1 {
		sh.late[s.site].Impose(s.clock.Now.Mono, max(policy.FirstSuspicion, 2*ch.Segment))
		ch.supply.NoteQueued(n)
	}
	sh.lateSlot = n
}

// mayPardon reports whether a route could move back now at no cost in lag: the last slot has had time
// to be decided, and the new stream has time to catch up with this one.
func (ch *channel) mayPardon() bool {
	left, slot := -ch.Late(ch.Slot()), ch.Cfg.Duration()
	return slot <= 4*policy.Chores || slot/2 <= left && left <= slot*3/4
}

// sites returns how the three voters of slot n look.
func (ch *channel) sites(n timeline.Slot) policy.Sites {
	s := ch.s
	sites := policy.Sites{Order: ch.order(n, 1), Peers: ch.Looks(n)}
	sites.Peers[s.site] = policy.Peer{Live: true, Prompt: true, Starting: s.self.Starting()}
	sites.Peers[s.site].Ejects = ch.supply.OwnHints().Ejects
	for site, p := range ch.MembershipAt(n).Peers {
		if p != nil {
			hints := &ch.supply.StatedBy(p).Hints
			sites.Peers[site].Ejects, sites.Peers[site].Unreached = hints.Ejects, hints.Unreached
		}
		if site := outcome.Site(site); !ch.Cfg.Trusts(site, n) { // it has nothing to send, whether or not it knows
			sites.Peers[site].Ejects = sites.Peers[site].Ejects.With(site)
		}
	}
	return sites
}

// unmatched reports whether the track's bytes must cross between sites: its encoders differ, or
// fewer than two of them deliver.
func (t *track) unmatched(sites *policy.Sites) bool {
	fed := 0
	for site, look := range sites.Peers {
		if look.Prompt && !look.Starting && !look.Ejects.Has(outcome.Site(site)) {
			fed++
		}
	}
	return t.Differs || fed < 2
}

// hints returns what this store's status should say of routes.
func (ch *channel) hints() wire.Hints {
	hints := wire.Hints{Ejects: ch.ejectionsToState(), Unreached: ch.unreached(), Differ: ch.supply.OwnHints().Differ, SlowestInput: ch.lagging.SlowestInput}
	if !ch.Clock.Overloaded() {
		hints.Differ = ch.Differing()
	}
	return hints
}

// sites is the channel's, but that a site whose copy of the slot is incomplete ejects itself as a sender.
func (t *track) sites(n timeline.Slot) policy.Sites {
	ch := t.ch
	sites := ch.sites(n)
	for site := range outcome.Site(outcome.Sites) {
		if t.supply.IsIncomplete(site, n) {
			sites.Peers[site].Ejects = sites.Peers[site].Ejects.With(site)
		}
	}
	// One slot loads no link, so the slowest-input site need not take its share.
	if t.supply.IsIncomplete(sites.Order[0], n) {
		sites.Order = ch.order(n, 2)
	}
	return sites
}
