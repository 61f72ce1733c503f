package packager

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

func TestAStoreThatHasLeftAChannelIsAskedBesideItsSuccessorAndNeverInItsPlace(t *testing.T) {
	r := newRig(nil)
	r.cfg.Moves = []config.Move{{From: time.Unix(100, 0), To: "next"}}
	cluster := &config.Cluster{Channels: r.cluster.Channels, Window: r.cluster.Window, Regions: r.cluster.Regions}
	var stores []string
	for i, name := range []string{"a", "b", "c"} {
		site := outcome.Site(i)
		cluster.Sites[i].Stores = []config.Store{{Name: name, Site: site}, {Name: name + "-next", Site: site, Group: "next"}}
		stores = append(stores, name, name+"-next")
	}
	r.Reconfigure(cluster, start)
	r.hear("a", r.body(gaps(100, 102)))

	isSuccessor := func(store string) bool { return strings.HasSuffix(store, "-next") }
	askedOld := false
	for now := start; now.Mono < time.Minute; now.Mono += TickEvery {
		for _, store := range stores {
			_ = r.Receive(store, wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: now.Mono}, nil), now)
		}
		r.wanted = nil
		r.Tick(now)
		if len(r.wanted) > 0 && !slices.ContainsFunc(r.wanted, isSuccessor) {
			t.Fatalf("at %v it asks only %v for live rows", now.Mono, r.wanted)
		}
		askedOld = askedOld || len(r.wanted) > 1
	}
	if !askedOld {
		t.Error("it never asks a store that may still be voting")
	}
}

// With a source that runs late, a store that replaces a failed one votes on slots that the plan gives to that one.
func TestAStoreIsAskedForSlotsFromBeforeItsTenure(t *testing.T) {
	r := newRig(nil)
	r.cfg.Moves = []config.Move{{From: time.Unix(240, 0), To: "next"}}
	cluster := &config.Cluster{Channels: r.cluster.Channels, Window: r.cluster.Window, Regions: r.cluster.Regions}
	for i, name := range []string{"a", "b", "c"} {
		cluster.Sites[i].Stores = []config.Store{{Name: name, Site: outcome.Site(i)}, {Name: name + "-next", Site: outcome.Site(i), Group: "next"}}
	}
	r.Reconfigure(cluster, start)
	now := start
	for ; now.Mono < 10*time.Second; now.Mono += TickEvery {
		_ = r.Receive("b-next", wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: now.Mono}, r.body(gaps(103, 104))), now)
		r.Tick(now)
	}
	if !slices.Contains(r.wanted, "b-next") {
		t.Errorf("it asks only %v for the rows that it lacks", r.wanted)
	}
	if holders := r.Holders(r.cfg, 103, outcome.Choice{}, now); !slices.Contains(holders, "b-next") || slices.Contains(holders, "a-next") {
		t.Errorf("it asks %v for the segment, and b-next is the only later store that runs", holders)
	}
}
