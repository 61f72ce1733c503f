package status

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/test/openbug"
)

// An ended match is in no archive, and its three stores have been replaced and stopped. Then their heirs die in turn.
func TestASiteIsNeededForAMatchThatOnlyHeirsHave(t *testing.T) {
	all := span.Range[int64](0, 100)
	whole := holdings.Statement{Copies: []holdings.Slots{all}, Kept: all, Owed: all}
	for dead := 1; dead <= 2; dead++ {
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
		switch last := sumUp(cluster, got, now).Sites[2]; {
		case last.Needed != "":
		case dead == 1:
			openbug.Expect(t, "can-stop-ignores-a-dead-heir", "one of two").Errorf("one of two holders may be stopped")
		default:
			t.Error("the last holder may be stopped")
		}
	}
}
