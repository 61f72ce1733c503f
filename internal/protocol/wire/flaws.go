package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Flawed is the evidence against the sender's own copy of a slot. It goes just before each Part that offers that copy.
type Flawed struct {
	Track uint8
	Slot  timeline.Slot
	Flaws outcome.Flaws
}

func (*Flawed) kind() kind { return 60 }
func (m *Flawed) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
	codec.Uint(c, &m.Flaws)
}
