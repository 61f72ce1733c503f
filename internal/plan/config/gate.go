package config

import "lockstep/internal/outcome"

// Gate is the version gate as the plan has it. The zero Gate is open to all that this build writes.
type Gate struct{ heldAt outcome.Version }

// GateAt returns the gate that lets through a version and those before it.
func GateAt(v outcome.Version) Gate {
	if v >= outcome.Newest {
		return Gate{}
	}
	return Gate{max(v, outcome.OldestPeer)}
}

// Version returns the newest that may be written.
func (g Gate) Version() outcome.Version {
	if g.heldAt == 0 {
		return outcome.Newest
	}
	return g.heldAt
}

// Writes reports whether every store and packager reads a version, and older ones are shut out.
func (g Gate) Writes(v outcome.Version) bool { return g.Version() >= v }
