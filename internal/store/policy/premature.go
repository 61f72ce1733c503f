package policy

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// An encoder that runs faster than real time, or has the wrong time, completes slots before they have happened.
// Being first, its copies would be published in place of the live ones. So a copy that exists while the scene
// is Early comes last, and the slot goes on as if it were not there until the other sites have had their time.

// notePremature marks the one site whose copy came too early. If two did, this site is more likely behind.
func (c *Contest) notePremature(sc *Scene) {
	count, lone := 0, c.Me
	for site := range outcome.Site(outcome.Sites) {
		if sc.Early && (c.Records[site].Offered() || site == c.Me && sc.hasCopy()) {
			c.premature = c.premature.With(site)
		}
		if c.premature.Has(site) {
			count, lone = count+1, site
		}
	}
	if count != 1 || c.seconded(lone) {
		return
	}
	sc.Peers[lone].Premature = true
	place := slices.Index(sc.Order[:], lone)
	copy(sc.Order[place:], sc.Order[place+1:])
	sc.Order[outcome.Sites-1] = lone
	sc.Rank()
}

// seconded reports whether a site's offer has a vote, or is another site's too.
func (c *Contest) seconded(site outcome.Site) bool {
	v := c.Records[site].Offer.Value
	for other, r := range c.Records {
		if !v.IsGap() && (r.Voted && r.Vote.Value == v || outcome.Site(other) != site && r.Holds(v)) {
			return true
		}
	}
	return false
}

// awaitsTimelyCopy reports whether v came too early, and a site that is live may still make the slot.
func (c *Contest) awaitsTimelyCopy(sc *Scene, v outcome.Value) bool {
	var isPremature, expected bool
	for site, r := range c.Records {
		peer := sc.Peers[site]
		isPremature = isPremature || peer.Premature && r.Offer.Value == v
		expected = expected || peer.Live && !r.Offered() && r.Stage == paxos.Waiting
	}
	return isPremature && expected && !sc.Overdue
}
