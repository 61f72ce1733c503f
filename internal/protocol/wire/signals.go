package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/cue"
)

// Signals is the SCTE-35 that a store has heard of a channel, from its own encoder or from other stores.
type Signals struct{ All []cue.Signal }

func (*Signals) kind() kind            { return 33 }
func (m *Signals) code(c *codec.Coder) { cue.CodeSignals(c, &m.All) }

// Recalled is the cues that a store saved before a long outage. One that would know of any cancel vouches for them by sending its Signals.
type Recalled struct{ Signals }

func (*Recalled) kind() kind { return 37 }
