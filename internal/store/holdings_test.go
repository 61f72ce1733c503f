package store

import (
	"slices"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// A channel that leaves the file is never recorded again, so the second region would never have it.
func TestAStoreHoldsOnToAChannelUntilTwoRegionsHaveIt(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) { c.Regions = append(slices.Clone(c.Regions), config.Region{Name: "south"}) })
	a := r.hosts[0]
	for i, region := range r.cluster.Regions {
		a.channels[r.ch.ID()].hearRegion(region.Name, &wire.Archived{Bookmark: outcome.Bookmark{Below: 101}, Archive: uint64(i + 1)})
		if status := a.channels[r.ch.ID()].status(); status.Archived != 101 || status.ArchiveLead != int64(1-i) {
			t.Errorf("with %d archives its status is %+v", i+1, status)
		}
	}
}
