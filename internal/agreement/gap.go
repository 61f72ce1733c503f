package agreement

import "lockstep/internal/outcome"

// advanceStage says "no copy" on this site's own evidence alone, and gives up only when nothing
// more can be expected of either peer.
func (c *Contest) advanceStage(sc *Scene) {
	if !sc.Held[0].IsGap() {
		return
	}
	if !sc.Short && (!sc.Expired || sc.Arriving) {
		c.Records[c.Me].Stage = Waiting // again, if its clock had run ahead
		return
	}
	stage, others := NoCopy, c.Others()
	a, b := others[0], others[1]
	if c.writtenOff(sc, a) && (c.empty(b) || c.writtenOff(sc, b)) || c.writtenOff(sc, b) && c.empty(a) {
		stage = GivenUp
	}
	c.Hear(c.Me, Record{Stage: stage})
}

// gapAgreed needs the word of all three sites, or two that have each waited for the third
// themselves. So no site can force a gap alone, whatever its clock or its links, unless one of
// its peers abstains and has no word to give.
func (c *Contest) gapAgreed(sc *Scene) bool {
	mine, others := c.Mine(), c.Others()
	if _, lent := c.lender(sc); lent || mine.Stage < NoCopy {
		return false
	}
	for _, r := range c.Records {
		if c.obtainable(sc, r.Offer.Value) {
			return false
		}
	}
	a, b := others[0], others[1]
	return c.PeersEmpty() || mine.Stage == GivenUp && max(c.Records[a].Stage, c.Records[b].Stage) >= GivenUp
}

// PeersEmpty reports whether both peers have said that they have nothing to give.
func (c *Contest) PeersEmpty() bool {
	others := c.Others()
	return c.empty(others[0]) && c.empty(others[1])
}

// empty reports whether a site has said that it has nothing to give.
func (c *Contest) empty(site outcome.Site) bool {
	r := c.Records[site]
	return r.Stage == Abstains || r.Stage >= NoCopy && !r.Offered()
}

// writtenOff reports whether a peer has had its time: it is silent, cannot deliver what it offered,
// or talks but has nothing to say of this slot.
func (c *Contest) writtenOff(sc *Scene, site outcome.Site) bool {
	peer := sc.Peers[site]
	dueAt := max(c.overdueAt, peer.Since) // from then it could have spoken
	switch {
	case c.empty(site):
		return false
	case !peer.Live:
		// A site that is long gone is not one that starts a moment after the others. It may still have
		// a whole outage's media, so only a drop-out is given up early.
		gone := sc.DropOut && peer.Missed >= LongPatience || c.Records[c.third(site)].Stage == GivenUp
		return peer.Silent >= LongPatience || sc.Expired && (peer.Silent >= sc.patience() || gone && peer.Silent >= rejoinPatience)
	case !sc.Expired:
		return false
	case c.Records[site].Offered():
		return !c.delivers(sc, site)
	case sc.Backlog:
		return sc.Now-max(dueAt, peer.BusyAt) >= LongPatience
	case peer.Silent >= startPatience:
		return true
	case peer.Starting && sc.Late > 3*sc.Segment:
		// Publishing has paused anyway, and the peer may be about to offer what it kept.
		return sc.Now-dueAt >= sc.Segment
	default:
		return sc.Now-dueAt >= sc.Segment/2
	}
}

// overlooks reports whether a leader may want a gap for not having heard the third site's offer. Unless
// it has given up too, this site then promises only once it has that copy, so that its own offer goes along.
func (c *Contest) overlooks(sc *Scene, leader outcome.Site) bool {
	r := c.Records[leader]
	return leader != c.Me && r.Stage >= NoCopy && !r.Offered() && !c.Mine().Offered() && c.Mine().Stage < GivenUp &&
		c.obtainable(sc, c.Records[c.third(leader)].Offer.Value)
}
