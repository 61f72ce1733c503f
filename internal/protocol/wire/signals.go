package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/cue"
)

// Signals is the SCTE-35 that a store has heard of a channel, from its own encoder or from other stores.
type Signals struct{ All []cue.Signal }

func (*Signals) kind() kind            { return 33 }
func (m *Signals) code(c *codec.Coder) { cue.CodeSignals(c, &m.All) }
