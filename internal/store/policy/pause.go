package policy

import "lockstep/internal/outcome"

// decree returns v with its mark. A needless mark of a pause costs viewers a
// DASH Period, so any site's word that there was no pause prevails.
func (c *Contest) decree(sc *Scene, v outcome.Value, paused bool) outcome.Decree {
	for _, r := range c.Records {
		paused = paused && (!r.Offered() || r.Offer.Marks.Has(outcome.Paused))
	}
	return outcome.Decree{Cues: sc.Cues, Names: c.names(sc, v), Value: v, Marks: sc.mediaMarks() | outcome.Paused.If(paused)}
}

// names returns the presentation record to name with v. That of an offer of the same bytes prevails over this site's,
// which may be a moment newer, since a difference in that alone would cost a ballot. Newer keys or blackouts are worth one.
func (c *Contest) names(sc *Scene, v outcome.Value) outcome.Names {
	for i := range c.Records {
		if offer := &c.Records[i].Offer; offer.Value == v && !sc.Outdated.Has(outcome.Site(i)) {
			return offer.Names
		}
	}
	return outcome.NamesOf(outcome.Digest{}, sc.Record)
}

// mediaMarks leaves out what only a gap needs. Sites may differ in that, and their offers must match.
func (sc *Scene) mediaMarks() outcome.Marks { return sc.Marks &^ outcome.SlateFormat }

// OfferHeld offers v, if the site holds it and has made no offer. If the slot is itself as late as a pause, or stores are overloaded,
// it follows the mark on a peer's offer of the same bytes, since a difference in that alone would cost a ballot.
func (c *Contest) OfferHeld(sc *Scene, v outcome.Value) {
	if c.Mine().Offered() || !sc.holds(v) || !c.mayOffer(sc, v) {
		return
	}
	if c.keepsOfferForLead(sc, v) {
		c.routedAt = sc.Now // nobody on the route is to blame for this wait
		return
	}
	offer := c.decree(sc, v, sc.Paused)
	for _, peer := range c.Others() {
		theirs, late := c.Records[peer].Offer, sc.Late > outcome.PauseSlots*sc.Segment || sc.Overloaded
		if marked := (outcome.Decree{Value: v, Marks: sc.mediaMarks() | outcome.Paused, Cues: sc.Cues, Names: offer.Names}); late && sc.Peers[peer].Live && theirs == marked {
			offer = theirs
		}
	}
	for _, r := range c.Records {
		if plain := c.decree(sc, v, false); r.Offer == plain {
			offer = plain
		}
	}
	c.Offer(offer)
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
