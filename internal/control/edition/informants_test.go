package edition

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAFileCrossesEveryGroupInFewStepsWithASiteDown(t *testing.T) {
	for _, groups := range []int{2, 3, 9, 80, 800} {
		c := new(config.Cluster)
		for g := range groups {
			for site := range outcome.Site(outcome.Sites) {
				c.Sites[site].Stores = append(c.Sites[site].Stores, config.Store{Name: fmt.Sprint(site, "-", g), Site: site, Group: fmt.Sprint("g", g)})
			}
		}
		c.Place()
		has, steps := map[string]int{c.Sites[0].Stores[groups/2].Name: 1}, 1
		for ; len(has) < 2*groups && steps <= 14; steps++ {
			for _, s := range c.Stores()[:2*groups] {
				asked := informants(c, s.Name)
				if len(asked) > 6 {
					t.Fatalf("%s asks %d stores", s.Name, len(asked))
				}
				for _, other := range asked {
					if at := has[other.Name]; at != 0 && at <= steps && has[s.Name] == 0 {
						has[s.Name] = steps + 1
					}
				}
			}
		}
		if len(has) < 2*groups {
			t.Errorf("of %d groups' stores, %d have the file after %d steps", groups, len(has), steps)
		}
	}
}

func TestAChangeNeedsTwoOfItsChannelsOwnVoters(t *testing.T) {
	grouped := func(minutes int) string {
		file := strings.Replace(text(minutes), "name: match,", "name: match, group: second,", 1)
		for i, site := range []string{"a", "b", "c"} {
			file = strings.Replace(file, "data: "+site+"}", fmt.Sprintf("data: %s}, {name: %[1]s2, group: second, address: '127.0.0.2:%d', data: d%[2]d}", site, i+1), 1)
		}
		return strings.Replace(file, "data: p}", "data: p}, {name: q, group: second, address: '127.0.0.2:4', viewers: '127.0.0.2:5', data: q}", 1)
	}
	n, all := nodes{t, map[string]*State{}, new(now)}, []string{"a1", "b1", "c1", "a2", "b2", "c2", "p"}
	for _, name := range all {
		n.of[name] = &State{InUse: n.read(grouped(60), 0), IsStore: name != "p" && name != "q"}
	}
	n.settle(all...)
	n.give(grouped(90), "a1", "b1", "c1", "a2")
	n.settle(all...)
	n.expect(grouped(60), all...)
	n.give(grouped(90), "c2")
	n.settle(all...)
	n.expect(grouped(90), all...)
}
