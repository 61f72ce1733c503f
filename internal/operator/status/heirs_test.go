package status

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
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

// An ended match is in no archive, and its three stores have been replaced and stopped. Then their heirs die in turn.
func TestASiteIsNeededForAMatchThatOnlyHeirsHave(t *testing.T) {
	all := span.Range[int64](0, 100)
	whole := holdings.Statement{Copies: []holdings.Slots{all}, Kept: all, Owed: all}
	for dead := 0; dead <= 2; dead++ {
		cluster := cluster()
		cluster.Channels = cluster.Channels[:1]
		match, got := cluster.Channels[0], healthy(cluster)
		match.End = match.SlotAt(now.Add(-time.Minute))
		for _, p := range got.packagers {
			p.said.Channels[0].Ended, p.said.Channels[0].Edge = true, match.End-1
		}
		for i := range cluster.Sites {
			site, heir := &cluster.Sites[i], cluster.Sites[i].Name+"-2"
			site.Stores = append(site.Stores, config.Store{Name: heir, Site: outcome.Site(i), Group: "spare"})
			match.Assigned.Stores = append(match.Assigned.Stores, config.Assignment{Site: outcome.Site(i), From: now, Store: heir, Group: "spare"})
			got.stores[site.Name+"-1"], got.stores[heir] = &answer[storenode.Status]{err: errors.New("refused")}, &answer[storenode.Status]{}
			if got.stores[heir].said.Holdings = map[string]holdings.Statement{match.Name: whole}; i < dead {
				got.stores[heir] = &answer[storenode.Status]{err: errors.New("refused")}
			}
		}
		if report := sumUp(cluster, got, now); (report.Sites[2].Needed != "") != (dead > 0) {
			t.Errorf("%d heirs are dead, and without the last site %q", dead, report.Sites[2].Needed)
		}
	}
}

func TestASiteIsNeededUntilItsFormerHolderHasHandedAllOver(t *testing.T) {
	for _, runs := range []bool{true, false} {
		cluster := cluster()
		got, ch := healthy(cluster), cluster.Channels[0]
		cluster.Sites[0].Stores = append(cluster.Sites[0].Stores, config.Store{Name: "a-0", Group: "spare"})
		ch.Assigned.Former = []config.Former{{Node: "a-0", To: config.Forever}}
		if got.stores["a-0"] = new(answer[storenode.Status]); !runs {
			got.stores["a-0"].err = errors.New("refused")
		}
		sites := sumUp(cluster, got, now).Sites
		if (sites[0].Needed != "") != runs || sites[1].Needed != "" {
			t.Errorf("it runs: %t; without its site %q, and without another %q", runs, sites[0].Needed, sites[1].Needed)
		}
	}
}

func TestStatusSaysWhatToDoAboutAFormerHolderThatIsOutOfReach(t *testing.T) {
	cluster := cluster()
	got := healthy(cluster)
	cluster.Sites[0].Stores = append(cluster.Sites[0].Stores, config.Store{Name: "a-0", Group: "spare"})
	cluster.Sites[0].Encoders = append(cluster.Sites[0].Encoders, config.Encoder{Name: "a-old", Group: "spare"})
	got.stores["a-0"] = &answer[storenode.Status]{err: errors.New("refused")}
	for _, node := range []string{"a-0", "a-old"} {
		cluster.Channels[0].Assigned.Former = []config.Former{{Node: node, To: config.Forever}}
		if text := sumUp(cluster, got, now).Text(true); !strings.Contains(text, "lockstep control release "+node) || strings.Count(text, "release") != 1 {
			t.Errorf("%s is a former holder, and status says:\n%s", node, text)
		}
	}
}

func TestStatusLeavesTheLastWordOnAStopToCanStop(t *testing.T) {
	cluster := cluster()
	if said := sumUp(cluster, healthy(cluster), now).stoppable(); !strings.Contains(said, "if `--can-stop SITE` agrees") {
		t.Errorf("it has tried no link, and says %q", said)
	}
}
