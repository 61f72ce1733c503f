package gate

import (
	"slices"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/slots/slotstest"
)

func TestTheGateIsDueOnlyOnceEveryPeerIsReady(t *testing.T) {
	r := slotstest.New(t)
	g := New(r.Self, r.Peers)
	r.B.Versions = wire.Versions{Reads: outcome.Newest, Ready: outcome.Newest}
	if g.Due() != outcome.Ungated || !slices.Equal(g.OutdatedPeers(), []string{"c"}) {
		t.Errorf("with c outdated, version %d is due, and it waits for %v", g.Due(), g.OutdatedPeers())
	}
	r.C.Versions.Reads = outcome.Newest
	if g.Due() != outcome.Ungated || g.Versions().Ready != outcome.Newest {
		t.Errorf("with c's packagers outdated, version %d is due, and it states %+v", g.Due(), g.Versions())
	}
	r.C.Versions = r.B.Versions
	if g.Due() != outcome.Newest {
		t.Errorf("with all ready, version %d is due", g.Due())
	}
}

func TestTheGateNeverClosesNorOpensBeyondThisRelease(t *testing.T) {
	g := Formatted()
	changes := [...]bool{g.OpenTo(outcome.Newest + 1), g.OpenTo(outcome.Newest), g.OpenTo(outcome.Ungated)}
	if changes != [...]bool{false, true, false} || g.Version() != outcome.Newest {
		t.Errorf("changes: %v; version: %d", changes, g.Version())
	}
}
