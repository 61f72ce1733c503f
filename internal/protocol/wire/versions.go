package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// Versions is a node's word on the versions of outcomes. It is zero from a release that has no version gate.
type Versions struct {
	Reads  outcome.Version // the newest that the sender reads
	Writes outcome.Version // that a store's gate lets through; 0 from a packager
}

// Stated returns the versions with outcome.Ungated for any that the sender left out.
func (v Versions) Stated() Versions {
	return Versions{max(v.Reads, outcome.Ungated), max(v.Writes, outcome.Ungated)}
}

func (v *Versions) code(c *codec.Coder) {
	codec.Uint(c, &v.Reads)
	codec.Uint(c, &v.Writes)
}
