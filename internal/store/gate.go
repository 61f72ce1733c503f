package store

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// The version gate holds back new fields of outcomes during a rolling upgrade.
//
// A store is ready for a version once its peers, its packagers and their proxies have said that they read it. The gate
// opens when the store and all its peers are ready, or when a peer's has opened. It never closes. From then on the store's
// envelopes and its votes log carry that version, so an older release refuses both instead of misreading them.

// gate is the part of that which is on disk.
type gate struct {
	open outcome.Version // 0 stands for outcome.Ungated
	// presumed is what a node that has not been heard is taken to read. It is the version of the release that formatted
	// the disk, until an older node is heard. So a new cluster waits for no node that is down, and an upgrade waits for all.
	presumed outcome.Version
}

func (g *gate) version() outcome.Version { return max(g.open, outcome.Ungated) }

func (g *gate) code(c *codec.Coder) {
	codec.Uint(c, &g.open)
	codec.Uint(c, &g.presumed)
}

// Writes reports whether the store may put the fields of a version into outcomes. Once true, it stays so.
func (s *Store) Writes(v outcome.Version) bool { return s.gate.version() >= v }

// OpenGate lets the fields of a version into outcomes, and shuts out for good every node that does not read it.
// The caller must know that no node which is still needed is that old.
func (s *Store) OpenGate(v outcome.Version) {
	if v <= outcome.Newest && !s.Writes(v) {
		s.gate.open = v
		s.saveSelf()
		s.log.Info("the version gate is open: older releases can no longer take part", "version", v)
	}
}

func (s *Store) versions() wire.Versions {
	return wire.Versions{Reads: outcome.Newest, Ready: s.readyFor(), Writes: s.gate.version()}
}

func (s *Store) hearVersions(p *health.Peer) {
	if p.IsStore {
		s.OpenGate(p.Versions.Writes)
	}
	if p.Versions.Reads < s.gate.presumed {
		s.gate.presumed = p.Versions.Reads
		s.saveSelf()
	}
}

// versionsOf returns what a peer has said since the store started, or else what is presumed of it.
func (s *Store) versionsOf(p *health.Peer) wire.Versions {
	if p.Versions == (wire.Versions{}) {
		return wire.Versions{Reads: s.gate.presumed, Ready: s.gate.presumed}.Stated()
	}
	return p.Versions
}

// readBy returns the newest version that a peer reads. A packager answers for its proxies too.
func (s *Store) readBy(p *health.Peer) outcome.Version {
	if p.IsStore {
		return s.versionsOf(p).Reads
	}
	return s.versionsOf(p).Ready
}

// readyFor returns the newest version that all the nodes which this store deals with read. Until it has started,
// a node that is up may be yet to speak.
func (s *Store) readyFor() outcome.Version {
	if s.Writes(outcome.Newest) || !s.self.Started() {
		return s.gate.version()
	}
	ready := outcome.Newest
	for _, p := range s.peers.All() {
		if p.Present {
			ready = min(ready, s.readBy(p))
		}
	}
	return max(ready, s.gate.version())
}

// tickGate opens the gate as far as this store and all its peers are ready.
func (s *Store) tickGate() {
	ready := s.readyFor()
	if s.Writes(ready) {
		return
	}
	for _, p := range s.peers.All() {
		if p.Present && p.IsStore {
			ready = min(ready, s.versionsOf(p).Ready)
		}
	}
	s.OpenGate(ready)
}

// outdatedPeers names the nodes that are not known to read the newest version, while the gate waits for them, and
// those that it has shut out.
func (s *Store) outdatedPeers() (names []string) {
	for _, p := range s.peers.All() {
		unheard := p.Versions == wire.Versions{}
		if p.Present && s.readBy(p) < outcome.Newest && (!unheard || !s.Writes(outcome.Newest)) {
			names = append(names, p.Name)
		}
	}
	return names
}
