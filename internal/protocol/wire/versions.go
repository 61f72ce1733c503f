package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// Versions is a node's word on the versions of outcomes.
type Versions struct {
	Reads  outcome.Version // the newest that the sender reads
	Writes outcome.Version // that a store's gate lets through; 0 from a packager
}

func (v *Versions) code(c *codec.Coder) {
	codec.Uint(c, &v.Reads)
	codec.Uint(c, &v.Writes)
}
