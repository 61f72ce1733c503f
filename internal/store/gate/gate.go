// Package gate holds back new fields of outcomes during a rolling upgrade.
//
// The control log opens it, once every store and packager of the plan is upgraded.
// A store that has yet to get its share follows its peers. The gate never closes. From then on the store's
// envelopes and its votes log carry the new version, so an older release refuses both instead of misreading them.
package gate

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// Gate is one store's version gate. Its zero value is closed. The store saves it whenever it opens.
type Gate struct {
	open outcome.Version // never below outcome.OldestPeer in effect, whatever the disk says
}

// Code covers what is on disk.
func (g *Gate) Code(c *codec.Coder) { codec.Uint(c, &g.open) }

// Version returns the newest that the store may write.
func (g *Gate) Version() outcome.Version { return max(g.open, outcome.OldestPeer) }

// Writes reports whether the store may put the fields of a version into outcomes. Once true, it stays so.
func (g *Gate) Writes(v outcome.Version) bool { return g.Version() >= v }

// Value returns what the store may record of a copy's.
func (g *Gate) Value(v outcome.Value) outcome.Value {
	if !g.Writes(outcome.Recorded) {
		v.Keyframes = outcome.Keyframes{}
	}
	return v
}

// OpenTo lets a version through, and reports whether that is a change.
func (g *Gate) OpenTo(v outcome.Version) bool {
	opens := v <= outcome.Newest && !g.Writes(v)
	if opens {
		g.open = v
	}
	return opens
}

// Versions returns what the store's envelopes say.
func (g *Gate) Versions() wire.Versions {
	return wire.Versions{Reads: outcome.Newest, Writes: g.Version()}
}

// OutdatedPeers names the nodes that are not known to read the newest version, while the gate is closed, and
// those that it has shut out.
func (g *Gate) OutdatedPeers(peers []*health.Peer) (names []string) {
	for _, p := range peers {
		unheard := p.Versions == wire.Versions{}
		if p.Present && p.Versions.Reads < outcome.Newest && (!unheard || !g.Writes(outcome.Newest)) {
			names = append(names, p.Name)
		}
	}
	return names
}
