package storenode

// A store uses baseCores, and one more for each so many bytes and uploads a second. That is several times
// what it needs on average, since all channels end their slots together. Any more would only be woken to
// look for work; journal/store-cost.md has the figures.
const baseCores, ratePerCore, uploadsPerCore = 4, 56 << 20, 500

func (n *node) fitCores() {
	lineup, uploads := n.lineup.Load(), 0.0
	for _, ch := range lineup.channels {
		uploads += float64(len(ch.Tracks)) / ch.Duration().Seconds()
	}
	if n.useCores != nil {
		n.useCores(baseCores + int(lineup.rate()/ratePerCore) + int(uploads/uploadsPerCore))
	}
}
