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
