package config

import (
	"time"

	"lockstep/internal/outcome"
)

// VoterSet is the names of a channel's voters at one time, by site.
type VoterSet [outcome.Sites]string

// VoterSets returns the distinct voter sets of some channels at a time, in the channels' order.
func (c *Cluster) VoterSets(channels []*Channel, at time.Time) []VoterSet {
	return voterSetsBy(c.Tenures, channels, at)
}

func voterSetsBy(voters func(outcome.Site, *Channel) Tenures, channels []*Channel, at time.Time) (voterSets []VoterSet) {
	seen := map[VoterSet]bool{}
	for _, ch := range channels {
		var b VoterSet
		for site := range outcome.Site(outcome.Sites) {
			b[site] = voters(site, ch).At(ch.SlotAt(at)).Store
		}
		if !seen[b] {
			seen[b], voterSets = true, append(voterSets, b)
		}
	}
	return voterSets
}
