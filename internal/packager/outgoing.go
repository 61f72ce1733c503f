package packager

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// When a move is late, the old store votes past the end of its tenure, and the store that the cluster
// file names may not be running. So a packager asks both.

// withPredecessors adds to a channel's voters the stores in reach that may still be voting in their place.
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

// storesFor returns the stores in reach to ask about a tenure's slots in a round of the sites: the newest that may have
// them, and in every third round the one before it too, which has the slots on which it voted as an outgoing voter.
// A store that has long left the channel has nothing, so it is never asked in place of one that votes.
// The site's later stores may have the slots too, as in Holders. They are asked in those rounds, and whenever the tenure's own is out of reach.
func (ch *channel) storesFor(site outcome.Site, tenure config.Tenure, round int) (stores []*peer) {
	if round%3 == 2 || !ch.p.Hears(tenure.Store) {
		for _, t := range ch.tenures[site] {
			if t.From > tenure.From && t.Store != tenure.Store && ch.p.Hears(t.Store) {
				stores = append(stores, ch.p.stores[t.Store])
			}
		}
	}
	for _, t := range slices.Backward(ch.tenures[site]) {
		s := ch.p.stores[t.Store]
		if t.From > tenure.From || !ch.p.live(s) {
			continue
		}
		stores = append(stores, s)
		if t != tenure || round%3 != 2 {
			break
		}
	}
	return stores
}
