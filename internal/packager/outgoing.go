package packager

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// When a move is late, the old store votes past the end of its tenure, and the store that the cluster
// file names may not be running. So a packager asks both.

// withPredecessors adds to a channel's voters the stores in reach that may be standing in for them.
func (ch *channel) withPredecessors(voters []*peer) []*peer {
	if len(ch.tenures[0])+len(ch.tenures[1])+len(ch.tenures[2]) == outcome.Sites {
		return voters
	}
	for _, s := range ch.voters(config.Always) {
		if ch.p.live(s) && !slices.Contains(voters, s) {
			voters = append(voters, s)
		}
	}
	return voters
}

// ownerOrOutgoing returns the store in reach to ask about a tenure's slots in a round of the sites, or nil.
// Every third round goes to the store before it, which has the slots on which it stood in.
func (ch *channel) ownerOrOutgoing(site outcome.Site, tenure config.Tenure, round int) (chosen *peer) {
	for _, t := range slices.Backward(ch.tenures[site]) {
		if s := ch.p.stores[t.Store]; t.From <= tenure.From && ch.p.live(s) {
			if chosen = s; t != tenure || round%3 != 2 {
				break
			}
		}
	}
	return chosen
}
