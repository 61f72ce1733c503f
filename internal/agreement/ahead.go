package agreement

// FetchAhead is Step for a site that has started but may not vote yet, and changes no record. It asks
// for the copy of an ended slot that a lone peer has offered. That slot can be decided only once
// this site has the bytes, and after a pause the live edge waits for a whole window of them.
func (c *Contest) FetchAhead(sc *Scene) (Fetch, bool) {
	if c.watchOffers(sc); sc.Late < 0 || sc.Arriving || !sc.Held[0].IsGap() {
		return Fetch{}, false
	}
	for _, peer := range c.Others() {
		if c.deliveries[peer].idle(sc.Now) && c.Records[peer].Offered() && sc.Peers[peer].Live && !sc.Peers[c.third(peer)].Live {
			return Fetch{c.Records[peer].Offer.Value, peer}, true
		}
	}
	return Fetch{}, false
}
