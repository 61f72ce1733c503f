package agreement

import "lockstep/internal/outcome"

// decree returns v with its mark. A needless mark of a pause costs viewers a
// DASH Period, so any site's word that there was no pause prevails.
func (c *Contest) decree(v outcome.Value, paused bool) outcome.Decree {
	for _, r := range c.Records {
		paused = paused && (!r.Offered() || r.Offer.Paused)
	}
	return outcome.Decree{Value: v, Paused: paused}
}

// offer offers this site's first copy. If the slot is itself as late as a pause, it follows the mark
// on a peer's offer of the same bytes, since a difference in that alone would cost a ballot.
func (c *Contest) offer(sc *Scene) {
	if c.Mine().Offered() || sc.Held[0].IsGap() {
		return
	}
	paused, late := sc.Paused, sc.Late > outcome.PauseSlots*sc.Segment
	for _, peer := range c.Others() {
		paused = paused || late && sc.Peers[peer].Live && c.Records[peer].Offer == outcome.Decree{Value: sc.Held[0], Paused: true}
	}
	c.Offer(c.decree(sc.Held[0], paused))
}

// differingOffers reports whether two offers call for a higher ballot. A site that is cut off takes
// every slot for paused, which must not slow the others down.
func (c *Contest) differingOffers(sc *Scene) bool {
	for a := range outcome.Site(outcome.Sites) {
		b := (a + 1) % outcome.Sites
		if x, y := c.Records[a].Offer, c.Records[b].Offer; !x.IsGap() && !y.IsGap() &&
			(x.Value != y.Value || x != y && c.mayVote(sc, a) && c.mayVote(sc, b)) {
			return true
		}
	}
	return false
}
