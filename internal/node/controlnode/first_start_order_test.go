package controlnode

import (
	"slices"
	"testing"

	"lockstep/internal/plan/config"
)

func TestMembersAreFormattedLast(t *testing.T) {
	host, said := new(config.Cluster), map[string]past{}
	for i, site := range []string{"a", "b", "c"} {
		for _, name := range []string{site + "1", site + "2"} {
			host.Sites[i].Stores, said[name] = append(host.Sites[i].Stores, config.Store{Name: name, Data: name}), past{Undecided: true}
		}
	}
	said["b2"] = past{}
	if _, awaited := judgePasts(host, "a1", said); !slices.Equal(awaited, []string{"a2", "c2"}) {
		t.Errorf("a member waits for %v", awaited)
	}
	if _, awaited := judgePasts(host, "a2", said); awaited != nil {
		t.Errorf("another store waits for %v", awaited)
	}
}
