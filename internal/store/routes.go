package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// ejection is one channel's judgement of the sites. A site is judged by what it delivers, whatever
// the cause: a slow link, disk, processor or input all show as a slot that had to wait for it. Each
// store's status says whom it ejects, so that all three choose the same policy.Route.
type ejecting struct {
	late [outcome.Sites]penalty

	lateSlot   timeline.Slot // the last whose own upload began later than a route waits
	queuedSlot timeline.Slot // the last that did so after the one before it
}

// eject passes over sites that were late. One that has just died is passed over anyway, until it is back.
// A store that is behind blames nobody.
func (ch *channel) eject(tardy outcome.SiteSet, sites *policy.Sites) {
	now := ch.s.now.Mono
	for site := range outcome.Site(outcome.Sites) {
		p := &ch.ejecting.late[site]
		if !tardy.Has(site) || ch.s.overloaded() || !sites.Peers[site].Prompt || p.holds(now) {
			continue
		}
		p.impose(now, policy.FirstEjection)
		ch.s.counters.Ejects++
		ch.reconsider()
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
	if !ch.fed() || ch.ejecting.late[s.site].holds(s.now.Mono) {
		ejections = ejections.With(s.site)
	}
	return ejections
}

// unreached returns the sites whose voters have not been live here for longer than a quick restart. A site that hears both ends of a cut link could not tell otherwise.
func (ch *channel) unreached() (sites outcome.SiteSet) {
	for _, p := range ch.membershipAt(ch.slot()).peers {
		if p != nil && !ch.s.live(p) && ch.s.ranSince(p.promptAt) >= policy.RejoinSpread {
			sites = sites.With(p.site)
		}
	}
	return sites
}

// judgeOwnUploads has the site eject itself as a sender while its uploads queue. Only it can tell that from a
// slow link, so this works with no third site to turn to, and no slot has to wait to show when it is over.
// One late slot may be a drop-out, so it takes two in a row.
func (ch *channel) judgeOwnUploads() {
	s, sh, n := ch.s, &ch.ejecting, ch.slot()-1
	awaited := func(t *track) bool { return t.differs && t.begun < n && ch.cfg.Carries(int(t.index), n) }
	if n == sh.lateSlot || ch.late(n) < 2*s.cluster.RepairAfter || !slices.ContainsFunc(ch.tracks, awaited) {
		return
	}
	if n == sh.lateSlot+1 {
		sh.late[s.site].impose(s.now.Mono, max(policy.FirstSuspicion, 2*ch.segment))
		sh.queuedSlot = n
	}
	sh.lateSlot = n
}

// uploadsQueue reports whether that has happened within the last two segments.
func (ch *channel) uploadsQueue() bool {
	return ch.ejecting.queuedSlot != 0 && ch.slot() <= ch.ejecting.queuedSlot+1+ch.cfg.Slots(2)
}

// mayPardon reports whether a route could move back now at no cost in lag: the last slot has had time
// to be decided, and the new stream has time to catch up with this one.
func (ch *channel) mayPardon() bool {
	left, slot := -ch.late(ch.slot()), ch.cfg.Duration()
	return slot <= 4*policy.Chores || slot/2 <= left && left <= slot*3/4
}

// fed reports whether this site's encoder can be expected to deliver the slot that is being made.
func (ch *channel) fed() bool {
	n := ch.slot()
	due := n - 2 // the slot after it may have only just ended
	missed := func(t *track) bool { return t.begun < due && ch.cfg.Carries(int(t.index), due) }
	// An ejection is not for one slot, and the slot that has just ended may still be undecided.
	trusted := ch.cfg.Trusts(ch.s.site, n) || ch.cfg.Trusts(ch.s.site, n-1)
	return trusted && !ch.progressSourceSilent(false) && (due < ch.cfg.First || !slices.ContainsFunc(ch.tracks, missed))
}

// sites returns how the three voters of slot n look.
func (ch *channel) sites(n timeline.Slot) policy.Sites {
	s := ch.s
	sites := policy.Sites{Order: ch.order(n, 1), Peers: ch.looks(n)}
	sites.Peers[s.site] = policy.Peer{Live: true, Prompt: true, Starting: s.starting()}
	sites.Peers[s.site].Ejects = ch.statuses.own.Ejects
	for site, p := range ch.membershipAt(n).peers {
		if p != nil {
			hints := &ch.statedBy(p).Hints
			sites.Peers[site].Ejects, sites.Peers[site].Unreached = hints.Ejects, hints.Unreached
		}
		if site := outcome.Site(site); !ch.cfg.Trusts(site, n) { // it has nothing to send, whether or not it knows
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
	return t.differs || fed < 2
}

// compare notes whether the site's own copy of a slot is like the one that another site offered or that was chosen.
// Once this site has offered its copy, a like one says nothing: it may have come from here.
func (t *track) compare(own, other outcome.Value, offered bool) {
	if !own.IsGap() && !other.IsGap() && (own != other || !offered) {
		t.differs = own != other
	}
}
