package policy

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/gaprule"
)

// Package gaprule says when a slot is given up. This file puts a slot's case to it, and acts on the verdict.

// gapCase leaves out the state of fetches, which only verdict needs.
func (c *Contest) gapCase(sc *Scene) gaprule.Case {
	gc := gaprule.Case{Me: c.Me, Slot: sc.Slot, Limits: gapLimits(sc.Segment, sc.WaitForSite)}
	gc.OverdueFor = sc.Now - c.overdue.at
	for site := range outcome.Site(outcome.Sites) {
		peer, r := &sc.Peers[site], &c.Records[site]
		gc.Sites[site] = gaprule.Site{
			Status: sc.Statuses[site],
			Contact: gaprule.Contact{
				Live: peer.Live, Starting: peer.Starting, MetFor: sc.Now - peer.Since, Unheard: peer.Unheard, Missed: peer.Missed, Silent: peer.Silent,
			},
			Word: gaprule.Word{Stage: r.Stage, Offered: r.Offered(), Lent: !c.Lent[site].IsGap(), Lost: c.Lost[site], Reprieved: c.Reprieved.Has(site)},
		}
	}
	return gc
}

// verdict asks the rule, and makes the slot due when the answer runs out.
func (c *Contest) verdict(sc *Scene) gaprule.Verdict {
	gc := c.gapCase(sc)
	gc.MediaExpected = c.loanExpected(sc)
	for site := range outcome.Site(outcome.Sites) {
		gc.MediaExpected = gc.MediaExpected || c.obtainable(sc, c.Records[site].Offer.Value)
		if site != c.Me && !c.empty(site) {
			gc.Sites[site].Delivers, gc.Sites[site].Crossing = c.delivers(sc, site), c.crossing(sc, site)
		}
	}
	v := gaprule.Decide(&gc)
	if v.Wait != gaprule.Indefinitely {
		sc.Due = min(sc.Due, sc.Now+v.Wait)
	}
	if (sc.Overloaded || sc.LiveIsLate || v.Why == gaprule.SlowDisks) && sc.Overdue {
		sc.Due = min(sc.Due, sc.Now+Chores) // nothing else says when the stores have caught up
	}
	return v
}

// advanceStage says "no copy" on this site's own evidence alone, and gives up when the rule says so.
func (c *Contest) advanceStage(sc *Scene) {
	lacks := !sc.hasCopy() && sc.Own == Missing
	c.pairLacks.note(lacks && c.pairCanGoOn(sc), sc.Now)
	switch {
	case lacks:
		v := c.verdict(sc)
		c.Records[c.Me].Stage, c.Why = v.Stage, v.Why
		c.Reprieved |= v.Reprieved
	case !sc.hasCopy():
		c.Records[c.Me].Stage, c.Why = paxos.Waiting, gaprule.OwnEncoder // again, if its clock had run ahead
	default:
		c.Why = gaprule.MediaExpected
	}
}

// gapAgreed reports whether this site may propose a gap.
func (c *Contest) gapAgreed(sc *Scene) bool {
	return c.Mine().Stage >= paxos.NoCopy && c.verdict(sc).Gap
}

// dispensable reports whether the slot is of subtitles, and no longer waits for a site's word.
func (c *Contest) dispensable(sc *Scene, site outcome.Site) bool {
	if !sc.Subtitles {
		return false
	}
	gc := c.gapCase(sc)
	return gc.Dispensable(site)
}

// pairCanGoOn reports whether one peer lacks an overdue live slot, and could publish on time with this site but for the other.
func (c *Contest) pairCanGoOn(sc *Scene) bool {
	others := c.Others()
	healthy := !sc.Unpaired && !sc.Overloaded && !sc.LiveIsLate && sc.Room.Wait <= 0
	if !sc.Overdue || sc.Aged || !healthy || c.empty(others[0]) == c.empty(others[1]) {
		return false
	}
	gc := c.gapCase(sc)
	return !gc.HasOnlyEncoder(others[0]) && !gc.HasOnlyEncoder(others[1])
}

// missedLastCall reports whether a site that kept such a pair waiting for over a Patience has failed to deliver in the time
// that is left. Without this, an offer just before the last deadline would have a Patience more, and make the gap late.
// A slot that has waited for room has no time left, and its copy gets that Patience.
func (c *Contest) missedLastCall(sc *Scene, site outcome.Site) bool {
	if !c.pairLacks.set || c.Reprieved.Has(site) || c.empty(site) || !c.mayVote(sc, c.Third(site)) {
		return false
	}
	spokeAt := sc.Now
	if c.hadCopy[site].set {
		spokeAt = c.hadCopy[site].at
	}
	return spokeAt-c.pairLacks.at >= sc.patience() && sc.over(sc.Late, sc.lastCall())
}

// loanExpected reports whether a lent copy can be expected to come.
func (c *Contest) loanExpected(sc *Scene) bool {
	site, lent := c.lender(sc)
	return lent && (!c.failing(sc, site) || c.crossing(sc, site))
}

// PeersEmpty reports whether both peers have said that they have nothing to give.
func (c *Contest) PeersEmpty() bool {
	others := c.Others()
	return c.empty(others[0]) && c.empty(others[1])
}

// empty reports whether a site has said that it has nothing to give.
func (c *Contest) empty(site outcome.Site) bool {
	r := &c.Records[site]
	word := gaprule.Word{Stage: r.Stage, Offered: r.Offered(), Lost: c.Lost[site]}
	return word.Empty()
}

// overlooks reports whether a leader may want a gap for not having heard the third site's offer, or a loan. Unless
// it has given up too, this site then promises only once it has that copy, so that its own offer goes along.
func (c *Contest) overlooks(sc *Scene, leader outcome.Site) bool {
	if r := &c.Records[leader]; leader == c.Me || r.Stage < paxos.NoCopy || r.Offered() {
		return false
	}
	mayYetOffer := !c.Mine().Offered() && c.Mine().Stage < paxos.GivenUp
	return mayYetOffer && (c.obtainable(sc, c.Records[c.Third(leader)].Offer.Value) || c.loanExpected(sc))
}
