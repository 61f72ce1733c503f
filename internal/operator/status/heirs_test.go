package status

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
)

// A match has ended while the archives are down. Its store at a has died, and a-2 has been given it.
func TestAnHeirCountsForItsSiteOnceItHasCaughtUp(t *testing.T) {
	all, half := span.Range[int64](0, 100), span.Range[int64](0, 50)
	whole := holdings.Statement{Copies: []holdings.Slots{all}, Kept: all, Owed: all}
	for name, c := range map[string]struct {
		heir   holdings.Statement
		err    error
		sites  int
		needed string
	}{
		"it has everything":     {heir: whole, sites: 3},
		"it has nothing":        {sites: 2, needed: "bc"},
		"it lacks segments":     {heir: holdings.Statement{Copies: []holdings.Slots{half}, Kept: half, Owed: all}, sites: 2, needed: "bc"},
		"it lacks outcomes":     {heir: holdings.Statement{Copies: []holdings.Slots{half}, Kept: half, Owed: half}, sites: 2, needed: "bc"},
		"it has stopped itself": {err: errors.New("refused"), sites: 2, needed: "bc"},
	} {
		cluster := cluster()
		cluster.Channels = cluster.Channels[:1]
		match, got := cluster.Channels[0], healthy(cluster)
		match.End = match.SlotAt(now.Add(-time.Minute))
		cluster.Sites[0].Stores = append(cluster.Sites[0].Stores, config.Store{Name: "a-2", Group: "spare"})
		match.Assigned.Stores = []config.Assignment{{From: now, Store: "a-2", Group: "spare"}}
		for _, p := range got.packagers {
			p.said.Channels[0].Ended, p.said.Channels[0].Edge = true, match.End-1
		}
		for _, s := range got.stores {
			s.said.Channels[0].Ended, s.said.Channels[0].Top, s.said.Channels[0].Delivered = true, match.End, 0
			s.said.Holdings = map[string]holdings.Statement{match.Name: whole}
		}
		got.stores["a-1"], got.stores["a-2"] = &answer[storenode.Status]{err: errors.New("refused")}, &answer[storenode.Status]{err: c.err}
		if c.err == nil {
			got.stores["a-2"].said.Holdings = map[string]holdings.Statement{match.Name: c.heir}
		}
		report, needed := sumUp(cluster, got, now), ""
		for _, site := range report.Sites {
			if site.Needed != "" {
				needed += site.Name
			}
		}
		if sites := len(report.Channels[0].Voting); sites != c.sites || needed != c.needed {
			t.Errorf("%s: %d sites count and %q are needed, not %d and %q", name, sites, needed, c.sites, c.needed)
		}
	}
}
