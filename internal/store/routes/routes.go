// Package routes judges the three sites as senders and receivers of one channel's bytes.
//
// When encoders differ, one site's copy of each slot must cross to another. [Channel.SitesOf] says how the sites look
// for that, and policy.Sites.Route picks the pair. A site is passed over if it has been late or is suspected (ejection.go),
// if its fetches fail (fetches.go), or if its input is the slowest (slowest_input.go). For example, after a slot has had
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
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Channel is one channel's judgement of the sites.
type Channel struct {
	*slots.Channel
	supply     *supply.Channel
	Comparison *comparison.Channel

	ejecting ejecting
	lagging  lagging
}

// New returns a channel that has nothing against any site.
func New(encoders *supply.Channel, compared *comparison.Channel) *Channel {
	return &Channel{Channel: encoders.Channel, supply: encoders, Comparison: compared}
}

// HearHints takes those of a peer's status that this store must adopt.
func (ch *Channel) HearHints(hints *wire.Hints) { ch.lagging.adopt(hints.SlowestInput) }

// Hints returns what this store's status should say of routes.
func (ch *Channel) Hints() wire.Hints {
	hints := wire.Hints{Ejects: ch.ejectionsToState(), Unreached: ch.unreached(), Differ: ch.supply.OwnHints().Differ, SlowestInput: ch.lagging.SlowestInput}
	if !ch.Clock.Overloaded() {
		hints.Differ = ch.Differing()
	}
	return hints
}

// Sites returns how the three voters of slot n look.
func (ch *Channel) Sites(n timeline.Slot) policy.Sites {
	sites := policy.Sites{Order: ch.order(n, 1), Peers: ch.Looks(n)}
	sites.Peers[ch.Site] = policy.Peer{Live: true, Prompt: true, Starting: ch.Self.Starting()}
	sites.Peers[ch.Site].Ejects = ch.supply.OwnHints().Ejects
	for site, p := range ch.MembershipAt(n).Peers {
		if p != nil {
			hints := &ch.supply.StatedBy(p).Hints
			sites.Peers[site].Ejects, sites.Peers[site].Unreached = hints.Ejects, hints.Unreached
		}
		sites.Peers[site].Drained = ch.Cluster.Drained(outcome.Site(site), ch.Cfg, n)
		if site := outcome.Site(site); !ch.Cfg.Trusts(site, n) { // it has nothing to send, whether or not it knows
			sites.Peers[site].Ejects = sites.Peers[site].Ejects.With(site)
		}
	}
	return sites
}

// SitesOf is Sites for one track, but that a site whose copy of the slot is incomplete, or whose last was outranked, ejects itself as a sender.
func (ch *Channel) SitesOf(t *slots.Track, n timeline.Slot) policy.Sites {
	sites, justLost := ch.Sites(n), ch.Comparison.Losers(t, n-1)
	for site := range outcome.Site(outcome.Sites) {
		if ch.supply.Of(t).IsIncomplete(site, n) || justLost.Has(site) {
			sites.Peers[site].Ejects = sites.Peers[site].Ejects.With(site)
		}
	}
	// One slot loads no link, so the slowest-input site need not take its share.
	if ch.supply.Of(t).IsIncomplete(sites.Order[0], n) {
		sites.Order = ch.order(n, 2)
	}
	return sites
}

// Unmatched reports whether the track's bytes must cross between sites: its encoders differ, or
// fewer than two of them deliver.
func Unmatched(t *slots.Track, sites *policy.Sites) bool {
	fed := 0
	for site, look := range sites.Peers {
		if look.Prompt && !look.Starting && !look.Ejects.Has(outcome.Site(site)) {
			fed++
		}
	}
	return t.Differs || fed < 2
}

// GoesOnWithout reports whether an undecided slot is well on its way with another site's bytes.
func (ch *Channel) GoesOnWithout(t *slots.Track, n timeline.Slot) bool {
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
	sites := ch.SitesOf(t, n)
	route, ok := sites.Route(empty | ch.Comparison.PassedOver(t, n))
	return ok && route.Sender != ch.Site && -ch.Segment/2 < ch.Late(n) && ch.Late(n) < patience
}
