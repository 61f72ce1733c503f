package storenode

import (
	"maps"
	"slices"
)

// LossyLink is one on which lost packets have held this store's bytes back in the last minute. Rates are in bytes a second.
type LossyLink struct {
	To            string `json:"to"`
	PerConnection int64  `json:"per_connection"`
	// These are for a link to a store: an estimate for all its connections together, and the rate of the two stores' channels.
	Carried int64 `json:"carried,omitempty"`
	Needed  int64 `json:"needed,omitempty"`
}

// IsNarrow reports whether the link could not be relied on for the media. The estimate leaves out TCP's timeouts, so it needs a margin.
func (l LossyLink) IsNarrow() bool { return 2*l.Carried < 3*l.Needed }

func (n *node) lossyLinks() (all []LossyLink) {
	rates, peers := n.links.Lossy(), n.lineup.Load().peers
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		l := LossyLink{To: name, PerConnection: rates[name]}
		if peer := peers[name]; peer.Rate > 0 {
			l.Carried, l.Needed = peer.Carries(&n.links), peer.Rate
		}
		all = append(all, l)
	}
	return all
}
