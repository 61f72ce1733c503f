package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// asReadBy gives the last release's version to an envelope that an outdated host sends or reads. Such a host reads no other envelope.
func (h *host) asReadBy(peer *host, envelope []byte) []byte {
	if !h.outdated && !peer.outdated {
		return envelope
	}
	header, _, err := wire.Open(envelope)
	h.check(err)
	if outcome.Version(envelope[0]) != outcome.OldestPeer {
		h.tb.Fatalf("%s sends %s an envelope of version %d", h.name, peer.name, envelope[0])
	}
	body := envelope[len(wire.Seal(header, nil)):]
	header.Versions.Reads = outcome.OldestPeer
	return wire.Seal(header, body)
}

// outdate makes a trio that has not run yet one of the last release.
func (r *trio) outdate() {
	r.cluster.Gate = config.GateAt(outcome.OldestPeer)
	for _, h := range r.hosts {
		h.outdated, h.saved = true, Saved{Batches: [][]byte{new(Store).appendSelf(nil)}}
	}
	r.restartAllAfter(0)
}

// upgrade restarts hosts on this release.
func (r *trio) upgrade(hosts ...*host) {
	for _, h := range hosts {
		h.outdated = false
		r.run(TickEvery)
		h.mustOpen()
		r.run(5 * time.Second)
	}
}

func (r *trio) openGate() {
	r.commit(func(c *config.Cluster) { c.Gate = config.Gate{} })
	r.follow(r.hosts...)
	r.run(time.Second)
}

// packagerSays has the packager greet every store.
func (r *trio) packagerSays(v wire.Versions) {
	for _, h := range r.hosts {
		r.check(h.Receive("p", wire.Seal(wire.Header{Versions: v}, nil), r.now))
	}
	r.run(time.Second)
}

func (r *trio) expectGate(want outcome.Version, when string) {
	r.tb.Helper()
	for _, h := range r.hosts {
		if got := h.Status(r.now).Writes; got != want {
			r.tb.Fatalf("%s, %s writes version %d; want %d", when, h.name, got, want)
		}
	}
}

var upToDate, lastRelease = wire.Versions{Reads: outcome.Newest}, wire.Versions{Reads: outcome.OldestPeer}

func TestANewClusterOpensItsGateWithNodesDown(t *testing.T) {
	r := newTrio(t)
	r.hosts = r.hosts[:2]
	r.run(5 * time.Second)
	r.expectGate(outcome.Newest, "with a site and the packager down")
}

func TestTheGateWaitsForEveryNodeOfAnUpgrade(t *testing.T) {
	r := newTrio(t)
	r.outdate()
	r.upgrade(r.hosts[:2]...)
	r.packagerSays(upToDate)
	r.expectGate(outcome.OldestPeer, "with an old store")

	r.upgrade(r.hosts[2])
	r.expectGate(outcome.OldestPeer, "while one store has not heard the packager")
	if waits := r.hosts[2].Status(r.now).Outdated; !slices.Equal(waits, []string{"p"}) {
		t.Errorf("the gate is said to wait for %v", waits)
	}
	r.packagerSays(upToDate)
	r.expectGate(outcome.OldestPeer, "while a proxy or another group may be old")
	shut := r.cluster
	r.openGate()
	r.expectGate(outcome.Newest, "once the control log has opened it")
	r.cluster = shut

	r.restartAllAfter(time.Minute)
	r.expectGate(outcome.Newest, "after a restart")
	r.packagerSays(lastRelease)
	r.expectGate(outcome.Newest, "after an old packager's return")
	if version := outcome.Version(r.sent[len(r.sent)-1][0]); version != outcome.Newest {
		t.Errorf("envelopes have the version %d, which an older release would read", version)
	}
}

func TestANewDiskInAnUpgradeWaitsForWhatItsPeersDo(t *testing.T) {
	r := newTrio(t)
	r.outdate()
	r.hosts[0].saved = Saved{Batches: [][]byte{Format().Records}}
	r.upgrade(r.hosts[1], r.hosts[2], r.hosts[0])
	r.expectGate(outcome.OldestPeer, "with a packager that nobody has heard")
}

func TestAGateThatIsOpenedAtOneStoreOpensAtItsPeers(t *testing.T) {
	r := newTrio(t)
	r.outdate()
	r.upgrade(r.hosts...)
	r.hosts[1].OpenGate(outcome.Newest)
	r.run(time.Second)
	r.expectGate(outcome.Newest, "after it was opened at one store")
}

func TestAStoreWritesOnlyTheVersionThatThePlanLetsThrough(t *testing.T) {
	r := newTrio(t)
	r.outdate()
	plan := func(v outcome.Version) {
		next := *r.cluster
		next.Gate = config.GateAt(v)
		for _, h := range r.hosts {
			h.Reconfigure(&next, r.now)
		}
	}
	plan(0)
	r.expectGate(outcome.OldestPeer, "under a plan that 1de96a6f left")
	plan(outcome.Newest)
	r.expectGate(outcome.Newest, "once every node is upgraded")
}
