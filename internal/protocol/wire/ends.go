package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// End is a store's word on whether a channel has no slot from Slot on.
type End struct {
	Slot  timeline.Slot
	Stage EndStage
}

// EndStage is how far an end has come.
type EndStage uint8

const (
	// EndPassed says that a slot from Slot on is decided, so that the channel cannot end there.
	EndPassed EndStage = iota
	// EndDecided says that the last voter set has decided the end. It is final.
	EndDecided
)

func (*End) kind() kind { return 14 }
func (m *End) code(c *codec.Coder) {
	codec.Int(c, &m.Slot)
	codec.Uint(c, &m.Stage)
	c.Check(m.Slot > 0 && m.Stage <= EndDecided, "an end is out of range")
}
