package routes

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// ejecting is one channel's judgement of the sites. A site is judged by what it delivers, whatever
// the cause: a slow link, disk, processor or input all show as a slot that had to wait for it. Each
// store's status says whom it ejects, so that all three choose the same policy.Route.
type ejecting struct {
	late [outcome.Sites]health.Ejection

	lateSlot timeline.Slot // the last whose own upload began later than a route waits

	followed     [2]followed   // by slot, modulo 2
	turningUntil time.Duration // monotonic
}

// followed is the route of one of the lead track's slots.
type followed struct {
	slot  timeline.Slot
	route policy.Route
}

// Follow notes the route of a slot that is being made. If that has turned, all of the slot so far must cross another link.
// The queue that this makes is nobody's fault, and to eject a site for it would turn more routes, and so on without end.
func (ch *Channel) Follow(t *slots.Track, n timeline.Slot, route policy.Route) {
	if !t.IsLead() {
		return
	}
	last := &ch.ejecting.followed[n&1]
	if last.slot == n && last.route != route {
		ch.ejecting.turningUntil = ch.Clock.Now.Mono + policy.TurnTime
		for _, p := range ch.MembershipAt(n).Peers {
			p.ExpectQueue()
		}
	}
	*last = followed{n, route}
}

// Eject passes over sites that were late, and returns how many. One that has just died is passed over anyway, until it is back.
// A store that is behind blames nobody.
func (ch *Channel) Eject(tardy outcome.SiteSet, sites *policy.Sites) (count int64) {
	now := ch.Clock.Now.Mono
	for site := range outcome.Site(outcome.Sites) {
		p := &ch.ejecting.late[site]
		if !tardy.Has(site) || ch.Clock.Overloaded() || !sites.Peers[site].Prompt || p.Applies(now) || now < ch.ejecting.turningUntil {
			continue
		}
		p.Note(now, policy.FirstEjection, false)
		count++
		ch.Reconsider()
	}
	return count
}

// ejectionsToState returns whom this store says that it ejects.
func (ch *Channel) ejectionsToState() outcome.SiteSet {
	ejections, stated := ch.ejections(), ch.supply.OwnHints().Ejects
	// An ejection that is lifted as another is imposed is lifted at once, since the route is moving anyway.
	if graver := ejections&^stated != 0; !graver && !ch.mayPardon() {
		ejections |= stated
	}
	return ejections
}

// ejections returns the sites that this store has reason to eject.
func (ch *Channel) ejections() outcome.SiteSet {
	ejections := ch.suspected()
	if ch.supply.Refusing() {
		return outcome.AllSites
	}
	if !ch.supply.Fed() || ch.ejecting.late[ch.Site].Applies(ch.Clock.Now.Mono) || ch.Comparison.LostLately() {
		ejections = ejections.With(ch.Site)
	}
	return ejections
}

// unreached returns the sites whose voters have not been live here for longer than a quick restart. A site that hears both ends of a cut link could not tell otherwise.
func (ch *Channel) unreached() (sites outcome.SiteSet) {
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p != nil && !p.Live() && ch.Clock.RanSince(p.PromptAt) >= policy.RejoinSpread {
			sites = sites.With(p.Site)
		}
	}
	return sites
}

// JudgeOwnUploads has the site eject itself as a sender while its uploads queue. Only it can tell that from a
// slow link, so this works with no third site to turn to, and no slot has to wait to show when it is over.
// One late slot may be a drop-out, so it takes two in a row.
func (ch *Channel) JudgeOwnUploads() {
	sh, n := &ch.ejecting, ch.Slot()-1
	awaited := func(t *slots.Track) bool {
		return t.Differs && ch.supply.Of(t).Begun() < n && ch.Cfg.Carries(int(t.Index), n)
	}
	if n == sh.lateSlot || ch.Late(n) < 2*ch.Cluster.RepairAfter || !slices.ContainsFunc(ch.Tracks, awaited) {
		return
	}
	if n == sh.lateSlot+1 {
		sh.late[ch.Site].Impose(ch.Clock.Now.Mono, max(policy.FirstSuspicion, 2*ch.Segment))
		ch.supply.NoteQueued(n)
	}
	sh.lateSlot = n
}

// mayPardon reports whether a route could move back now at no cost in lag: the last slot has had time
// to be decided, and the new stream has time to catch up with this one.
func (ch *Channel) mayPardon() bool {
	left, slot := -ch.Late(ch.Slot()), ch.Cfg.Duration()
	return slot <= 4*policy.Chores || slot/2 <= left && left <= slot*3/4
}

// suspected returns the sites that are ejected here. Of two, only the one that is more to blame counts: the other
// is carrying both shares, and to eject it too would make the sick site look no worse.
func (ch *Channel) suspected() outcome.SiteSet {
	var slight, unfed outcome.SiteSet
	var cause *health.Ejection
	now := ch.Clock.Now.Mono
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p == nil {
			continue
		}
		for _, e := range [...]*health.Ejection{&p.Ejection, &ch.ejecting.late[p.Site]} {
			switch {
			case !e.Applies(now):
			case ch.supply.StatedBy(p).Ejects.Has(p.Site): // it had no share to pass on
				unfed = unfed.With(p.Site)
			case cause == nil || e.Explains(cause):
				cause, slight = e, outcome.Only(p.Site)
			case !cause.Explains(e):
				slight = slight.With(p.Site)
			}
		}
	}
	return cmp.Or(ch.grave(), slight|unfed)
}

// grave returns the sites that are of no use to this one. That is both if its own disk has stalled, or if it has just taken
// its seat and may not vote yet, while they can. A route through it would hold a slot up until it may.
func (ch *Channel) grave() (sites outcome.SiteSet) {
	now := ch.Clock.Now.Mono
	standsAside := ch.Self.Disk.Applies(now) || ch.leases.IsWaitingOut() && ch.HasReadyPair(ch.Slot())
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p != nil && (standsAside || p.Ejection.Grave(now)) {
			sites = sites.With(p.Site)
		}
	}
	return sites
}
