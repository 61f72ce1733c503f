package policy

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// A complete copy may still be worse than another site's: it has flaws, or it is premature. Its site then ranks last
// in that slot. It is on no route, and its copy is preferred to no other. A premature site may not know that it is, so its
// ballots are passed over. A flawed one knows, and may lead: no leader proposes a flawed copy while it ranks last.
//
// A site tells its flaws with its offer, so no peer can second the copy before it knows them. For example, the sender
// offers a flawed copy. The receiver then offers its own, and the third site fetches that.
//
// Invariant: ranking only reorders and delays. It ends once there is nothing better to wait for, so it makes no gap.

// rank puts last the sites whose copies are worse than another's: the flawed, after them the outranked, and last of all the premature.
func (c *Contest) rank(sc *Scene) {
	premature := c.prematureSite(sc)
	c.followPick(sc)
	c.weigh(sc, premature)
	sc.rankLast(c.flawedSites(sc, premature|c.outranked))
	c.rankByEvidence(sc)
	sc.rankLast(premature)
}

func (sc *Scene) rankLast(sites outcome.SiteSet) {
	if sites == 0 {
		return
	}
	for site := range outcome.Site(outcome.Sites) {
		if sites.Has(site) {
			sc.Peers[site].RanksLast = true
			place := slices.Index(sc.Order[:], site)
			copy(sc.Order[place:], sc.Order[place+1:])
			sc.Order[outcome.Sites-1] = site
		}
	}
	sc.Rank()
}

// flawedSites returns the sites with flawed copies, if one has been offered and a site outside them and unfit has a copy or soon may.
// A flawed copy that nobody has offered changes nothing: its site can still receive another's.
func (c *Contest) flawedSites(sc *Scene, unfit outcome.SiteSet) (flawed outcome.SiteSet) {
	var offered bool
	var waited time.Duration
	for site := range outcome.Site(outcome.Sites) {
		if c.Flaws[site] == 0 {
			continue
		}
		if c.seconded(site) {
			return 0
		}
		flawed, offered = flawed.With(site), offered || c.Records[site].Offered()
		if since := c.offered[site]; since.set {
			waited = max(waited, sc.Now-since.at)
		}
	}
	for site := range outcome.Site(outcome.Sites) {
		if offered && !(flawed | unfit).Has(site) && c.mayDoBetter(sc, site, waited) {
			return flawed
		}
	}
	return 0
}

// mayDoBetter reports whether a site with no known flaw is still worth waiting for, after so long.
func (c *Contest) mayDoBetter(sc *Scene, site outcome.Site, waited time.Duration) bool {
	record, peer := c.Records[site], sc.Peers[site]
	switch {
	case peer.FetchFailing:
	case site == c.Me && sc.hasCopy(), site != c.Me && record.Offered() && c.delivers(sc, site):
		return !sc.over(waited, sc.Segment)
	case peer.Live && record.AwaitsCopy() && !peer.Ejects.Has(site):
		return !sc.over(waited, 2*sc.RepairAfter) // as long as a route waits for its sender
	}
	return false
}

// isBarred reports whether no ballot may propose v yet: it is a flawed copy that ranks last, or the evidence does not allow it.
func (c *Contest) isBarred(sc *Scene, v outcome.Value) bool {
	for site, record := range c.Records {
		if c.Flaws[site] != 0 && sc.Peers[site].RanksLast && record.Offer.Value == v {
			return true
		}
	}
	return c.comparing || c.isOutranked(sc, v) && v != c.Alternative(sc)
}

// seconded reports whether a site's offer has a vote, or is another site's too.
func (c *Contest) seconded(site outcome.Site) bool {
	v := c.Records[site].Offer.Value
	for other, r := range c.Records {
		hasVote := !v.IsGap() && r.Voted && r.Vote.Value == v
		if hasVote || outcome.Site(other) != site && r.Holds(v) {
			return true
		}
	}
	return false
}

// awaitsBetterCopy reports whether v ranks last, and a site that is live may still make the slot.
func (c *Contest) awaitsBetterCopy(sc *Scene, v outcome.Value) bool {
	var ranksLast, expected bool
	for site, r := range c.Records {
		peer := sc.Peers[site]
		ranksLast = ranksLast || peer.RanksLast && r.Offer.Value == v
		expected = expected || peer.Live && r.AwaitsCopy()
	}
	return ranksLast && expected && !sc.Overdue
}
