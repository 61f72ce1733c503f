// Package routes judges the three sites as senders and receivers of one channel's bytes.
//
// When encoders differ, one site's copy of each slot must cross to another. [Channel.SitesOf] says how the sites look
// for that, and policy.Sites.Route picks the pair. A site is passed over if it has been late or is suspected (ejection.go),
// if its fetches fail (fetches.go), if its input, link or disk is slow (slow.go), or if its store is behind (aside.go).
// For example, after a slot has had
// to wait for site B, the next ones go from A to C until B's penalty is over.
//
// Sites tell each other their [Channel.Hints], so that all three choose alike. None of it bears on what may be decided:
// sites that disagree lose only time.
package routes

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/lease"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Channel is one channel's judgement of the sites.
type Channel struct {
	*slots.Channel
	supply     *supply.Channel
	leases     *lease.Channel
	Comparison *comparison.Channel

	kept     [2]keptRoute // by slot, modulo 2
	ejecting ejecting
	slow     slowRoutes
}

// New returns a channel that has nothing against any site.
func New(encoders *supply.Channel, compared *comparison.Channel, leases *lease.Channel) *Channel {
	return &Channel{Channel: encoders.Channel, supply: encoders, leases: leases, Comparison: compared}
}

// HearHints takes those of a peer's status that this store must adopt.
func (ch *Channel) HearHints(hints *wire.Hints) {
	ch.slow.adopt(hints.Slow)
	ch.ForgetRoutes()
}

// Hints returns what this store's status should say of routes.
func (ch *Channel) Hints() wire.Hints {
	hints := wire.Hints{Ejects: ch.ejectionsToState(), Unreached: ch.unreached(), Differ: ch.supply.OwnHints().Differ, Slow: ch.slow.SlowRoutes, Delays: ch.delays()}
	hints.KeepsUp = ch.supply.OwnHints().KeepsUp // an overloaded store's own queue delays uploads
	if !ch.Clock.Overloaded() {
		hints.Differ, hints.KeepsUp = ch.Differing(), ch.supply.KeepsUp()
	}
	return hints
}

// Sites returns how the three voters of slot n look.
func (ch *Channel) Sites(n timeline.Slot) policy.Sites { return ch.sites(n, 0) }

// sites is Sites, but that those in unfit eject themselves as senders.
func (ch *Channel) sites(n timeline.Slot, unfit outcome.SiteSet) policy.Sites {
	passedOver := unfit
	sites := policy.Sites{Peers: ch.Looks(n)}
	sites.Peers[ch.Site] = policy.Peer{Live: true, Prompt: true, Starting: ch.Self.Starting()}
	sites.Peers[ch.Site].Ejects = ch.supply.OwnHints().Ejects
	for site, p := range ch.MembershipAt(n).Peers {
		if p != nil {
			hints := &ch.supply.StatedBy(p).Hints
			sites.Peers[site].Ejects, sites.Peers[site].Unreached = hints.Ejects, hints.Unreached
		}
		sites.Peers[site].Drained = ch.Cluster.Drained(outcome.Site(site), ch.Cfg, n)
		look, site := &sites.Peers[site], outcome.Site(site)
		if ch.sendsThoughSlow(site, look.Ejects, n) {
			look.Ejects = look.Ejects.Without(site)
		}
		if unfit.Has(site) || !ch.Cfg.Trusts(site, n) || ch.IsTiebreaker(site) { // it has nothing to send, whether or not it knows
			look.Ejects = look.Ejects.With(site)
		}
		// One slot loads no link. But while a site is away, a slow sender takes its share of the channels that give no order.
		if !ch.Cfg.Spread() && (look.Ejects.Has(site) || !look.Prompt || look.Starting) {
			passedOver = passedOver.With(site)
		}
	}
	if sites.Peers[0].Drained || sites.Peers[1].Drained || sites.Peers[2].Drained {
		for site := range outcome.Site(outcome.Sites) {
			sites.Peers[site].InTime = ch.delivers(site, n)
		}
	}
	sites.Order = ch.putAside(ch.order(n, passedOver), n)
	ejectSlowPairs(&sites, ch.slow.at(n))
	return sites
}

// sendsThoughSlow reports whether a site that has ejected itself is still to send slot n, since a drained one might otherwise.
// That goes for one whose encoder is delivering, and whose store takes its copies.
func (ch *Channel) sendsThoughSlow(site outcome.Site, ejects outcome.SiteSet, n timeline.Slot) bool {
	const refusing = outcome.AllSites
	if !ejects.Has(site) || ejects == refusing || ch.Cluster.Drained(site, ch.Cfg, n) || !ch.delivers(site, n) {
		return false
	}
	anyDrained := false
	for other, p := range ch.MembershipAt(n).Peers {
		other, theirs := outcome.Site(other), ch.supply.StatedBy(p).Ejects
		if other == ch.Site {
			theirs = ch.supply.OwnHints().Ejects
		}
		if ch.Cluster.Drained(other, ch.Cfg, n) {
			anyDrained = true
		} else if !theirs.Has(other) && ch.delivers(other, n) {
			return false
		}
	}
	return anyDrained
}

func (ch *Channel) delivers(site outcome.Site, n timeline.Slot) bool {
	if site == ch.Site {
		return ch.supply.OwnHints().KeepsUp || ch.supply.Delivering()
	}
	return ch.supply.InTime(ch.MembershipAt(n).Peers[site])
}

// SitesOf is Sites for one track, but that a site whose copy of the slot is incomplete, or whose last was outranked, ejects itself as a sender.
func (ch *Channel) SitesOf(t *slots.Track, n timeline.Slot) policy.Sites {
	unfit := ch.Comparison.Losers(t, n-1)
	for site := range outcome.Site(outcome.Sites) {
		if ch.supply.Of(t).IsIncomplete(site, n) {
			unfit = unfit.With(site)
		}
	}
	return ch.sites(n, unfit)
}

// Unmatched reports whether the track's bytes must cross between sites: its encoders differ, or
// fewer than two of them deliver at sites that are not drained.
func Unmatched(t *slots.Track, sites *policy.Sites) bool {
	fed := 0
	for site, look := range sites.Peers {
		if look.Prompt && !look.Starting && !look.Drained && !look.Ejects.Has(outcome.Site(site)) {
			fed++
		}
	}
	return t.Differs || fed < 2
}

// GoesOnWithout reports whether an undecided slot is well on its way with another site's bytes.
func (ch *Channel) GoesOnWithout(t *slots.Track, n timeline.Slot) bool {
	return -ch.Segment/2 < ch.Late(n) && ch.isSentByPeer(t, n)
}

// isSentByPeer is the same, however far off the slot's end is.
func (ch *Channel) isSentByPeer(t *slots.Track, n timeline.Slot) bool {
	patience := 2 * ch.Cluster.RepairAfter
	var empty outcome.SiteSet
	if r := t.Open().At(n); r != nil {
		records := r.Val.Records[:]
		if slices.ContainsFunc(records, func(r paxos.Record) bool { return r.Promised > 0 }) {
			return false
		}
		if r.Val.Flaws != [outcome.Sites]outcome.Flaws{} {
			return false // this site's copy may be the best
		}
		if empty = r.Val.Empty(); slices.ContainsFunc(records, paxos.Record.Offered) {
			patience *= 2
		}
	}
	route, ok := ch.RouteOf(t, n, empty|ch.Comparison.PassedOver(t, n))
	return ok && route.Sender != ch.Site && ch.Late(n) < patience+ch.SpareSlack()
}
