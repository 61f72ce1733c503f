package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// ejection is one channel's judgement of the sites. A site is judged by what it delivers, whatever
// the cause: a slow link, disk, processor or input all show as a slot that had to wait for it. Each
// store's status says whom it ejects, so that all three choose the same policy.Route.
type ejecting struct {
	late [outcome.Sites]health.Penalty

	lateSlot   timeline.Slot // the last whose own upload began later than a route waits
	queuedSlot timeline.Slot // the last that did so after the one before it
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
	ejections, stated := ch.ejections(), ch.statuses.own.Ejects
	// An ejection that is lifted as another is imposed is lifted at once, since the route is moving anyway.
	if graver := ejections&^stated != 0; !graver && !ch.mayPardon() {
		ejections |= stated
	}
	return ejections
}

// ejects returns the sites that this store has reason to eject.
func (ch *channel) ejections() outcome.SiteSet {
	s, ejections := ch.s, ch.suspected()
	if ch.refusing() {
		return 1<<outcome.Sites - 1
	}
	if !ch.fed() || ch.ejecting.late[s.site].Holds(s.clock.Now.Mono) {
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
	awaited := func(t *track) bool { return t.Differs && t.begun < n && ch.Cfg.Carries(int(t.Index), n) }
	if n == sh.lateSlot || ch.Late(n) < 2*s.cluster.RepairAfter || !slices.ContainsFunc(ch.tracks, awaited) {
		return
	}
	if n == sh.lateSlot+1 {
		sh.late[s.site].Impose(s.clock.Now.Mono, max(policy.FirstSuspicion, 2*ch.Segment))
		sh.queuedSlot = n
	}
	sh.lateSlot = n
}

// uploadsQueue reports whether that has happened within the last two segments.
func (ch *channel) uploadsQueue() bool {
	return ch.ejecting.queuedSlot != 0 && ch.Slot() <= ch.ejecting.queuedSlot+1+ch.Cfg.Slots(2)
}

// mayPardon reports whether a route could move back now at no cost in lag: the last slot has had time
// to be decided, and the new stream has time to catch up with this one.
func (ch *channel) mayPardon() bool {
	left, slot := -ch.Late(ch.Slot()), ch.Cfg.Duration()
	return slot <= 4*policy.Chores || slot/2 <= left && left <= slot*3/4
}

// fed reports whether this site's encoder can be expected to deliver the slot that is being made.
func (ch *channel) fed() bool {
	n := ch.Slot()
	due := n - 2 // the slot after it may have only just ended
	missed := func(t *track) bool { return t.begun < due && ch.Cfg.Carries(int(t.Index), due) }
	// An ejection is not for one slot, and the slot that has just ended may still be undecided.
	trusted := ch.Cfg.Trusts(ch.s.site, n) || ch.Cfg.Trusts(ch.s.site, n-1)
	return trusted && !ch.progressSourceSilent(false) && (due < ch.Cfg.First || !slices.ContainsFunc(ch.tracks, missed))
}

// sites returns how the three voters of slot n look.
func (ch *channel) sites(n timeline.Slot) policy.Sites {
	s := ch.s
	sites := policy.Sites{Order: ch.order(n, 1), Peers: ch.Looks(n)}
	sites.Peers[s.site] = policy.Peer{Live: true, Prompt: true, Starting: s.starting()}
	sites.Peers[s.site].Ejects = ch.statuses.own.Ejects
	for site, p := range ch.MembershipAt(n).Peers {
		if p != nil {
			hints := &ch.statedBy(p).Hints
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
