package gate

import (
	"slices"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/slots/slotstest"
)

func TestAPeerThatIsNotHeardCountsAsOutdatedOnlyWhileTheGateIsClosed(t *testing.T) {
	r := slotstest.New(t)
	var g Gate
	r.B.Versions, r.C.Versions = wire.Versions{Reads: outcome.Newest}, wire.Versions{}
	waitsFor := g.OutdatedPeers(r.Peers.All())
	g.OpenTo(outcome.Newest)
	if shutOut := g.OutdatedPeers(r.Peers.All()); !slices.Equal(waitsFor, []string{"c"}) || len(shutOut) > 0 {
		t.Errorf("it waits for %v, and then shuts out %v", waitsFor, shutOut)
	}
}

func TestTheGateNeverClosesNorOpensBeyondThisRelease(t *testing.T) {
	var g Gate
	changes := [...]bool{g.OpenTo(outcome.Newest + 1), g.OpenTo(outcome.Newest), g.OpenTo(outcome.OldestPeer)}
	if changes != [...]bool{false, true, false} || g.Version() != outcome.Newest {
		t.Errorf("changes: %v; version: %d", changes, g.Version())
	}
}
