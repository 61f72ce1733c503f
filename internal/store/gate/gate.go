// Package gate holds back new fields of outcomes during a rolling upgrade.
//
// A store is ready for a version once its peers, its packagers and their proxies have said that they read it. The gate
// opens when the store and all its peers are ready, or when a peer's has opened. It never closes. From then on the store's
// envelopes and its votes log carry that version, so an older release refuses both instead of misreading them.
package gate

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// Gate is one store's version gate. The store saves it whenever a method reports a change.
type Gate struct {
	open outcome.Version // 0 stands for outcome.Ungated
	// presumed is what a node that has not been heard is taken to read. It is the version of the release that formatted
	// the disk, until an older node is heard. So a new cluster waits for no node that is down, and an upgrade waits for all.
	presumed outcome.Version

	self  *health.Self
	peers *health.Roster
}

// New returns a closed gate that presumes nothing.
func New(self *health.Self, peers *health.Roster) Gate { return Gate{self: self, peers: peers} }

// Formatted returns what the disk of a new cluster has. It is only for Code and Version.
func Formatted() Gate { return Gate{presumed: outcome.Newest} }

// Code covers what is on disk.
func (g *Gate) Code(c *codec.Coder) {
	codec.Uint(c, &g.open)
	codec.Uint(c, &g.presumed)
}

// Version returns the newest that the store may write.
func (g *Gate) Version() outcome.Version { return max(g.open, outcome.Ungated) }

// Writes reports whether the store may put the fields of a version into outcomes. Once true, it stays so.
func (g *Gate) Writes(v outcome.Version) bool { return g.Version() >= v }

// OpenTo lets a version through, and reports whether that is a change.
func (g *Gate) OpenTo(v outcome.Version) bool {
	opens := v <= outcome.Newest && !g.Writes(v)
	if opens {
		g.open = v
	}
	return opens
}

// HearReads takes the newest version that some node reads, and reports whether that lowers what is presumed.
func (g *Gate) HearReads(v outcome.Version) bool {
	lower := v < g.presumed
	if lower {
		g.presumed = v
	}
	return lower
}

// Due returns the version that this store and all its peers are ready for.
func (g *Gate) Due() outcome.Version {
	ready := g.readyFor()
	if g.Writes(ready) {
		return ready
	}
	for _, p := range g.peers.All() {
		if p.Present && p.IsStore {
			ready = min(ready, g.versionsOf(p).Ready)
		}
	}
	return ready
}

// Versions returns what the store's envelopes say.
func (g *Gate) Versions() wire.Versions {
	return wire.Versions{Reads: outcome.Newest, Ready: g.readyFor(), Writes: g.Version()}
}

// versionsOf returns what a peer has said since the store started, or else what is presumed of it.
func (g *Gate) versionsOf(p *health.Peer) wire.Versions {
	if p.Versions == (wire.Versions{}) {
		return wire.Versions{Reads: g.presumed, Ready: g.presumed}.Stated()
	}
	return p.Versions
}

// ReadBy returns the newest version that a peer reads. A packager answers for its proxies too.
func (g *Gate) ReadBy(p *health.Peer) outcome.Version {
	if p.IsStore {
		return g.versionsOf(p).Reads
	}
	return g.versionsOf(p).Ready
}

// readyFor returns the newest version that all the nodes which this store deals with read. Until it has started,
// a node that is up may be yet to speak.
func (g *Gate) readyFor() outcome.Version {
	if g.Writes(outcome.Newest) || !g.self.Started() {
		return g.Version()
	}
	ready := outcome.Newest
	for _, p := range g.peers.All() {
		if p.Present {
			ready = min(ready, g.ReadBy(p))
		}
	}
	return max(ready, g.Version())
}

// OutdatedPeers names the nodes that are not known to read the newest version, while the gate waits for them, and
// those that it has shut out.
func (g *Gate) OutdatedPeers() (names []string) {
	for _, p := range g.peers.All() {
		unheard := p.Versions == wire.Versions{}
		if p.Present && g.ReadBy(p) < outcome.Newest && (!unheard || !g.Writes(outcome.Newest)) {
			names = append(names, p.Name)
		}
	}
	return names
}
