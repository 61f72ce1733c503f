package policy

// StepAhead is Step for a site that is starting, and may bind itself to nothing yet. It does what
// needs no binding, so that the slot can be decided as soon as it may. It says whether it has no copy,
// and it asks for the copy of an ended slot that a lone peer has offered.
func (c *Contest) StepAhead(sc *Scene) (Fetch, bool) {
	c.rank(sc)
	c.watch(sc)
	c.advanceStage(sc)
	if matchExpected := sc.Own == Arriving; !sc.over(sc.Late, 0) || matchExpected {
		return Fetch{}, false
	}
	for _, peer := range c.Others() {
		v, lone := c.Records[peer].Offer.Value, sc.Peers[peer].Live && !sc.Peers[c.Third(peer)].Live
		if lone && !v.IsGap() && !sc.holds(v) && !c.awaitsBetterCopy(sc, v) && c.deliveries[peer].idle(sc) {
			return Fetch{v, peer}, true
		}
	}
	return Fetch{}, false
}
