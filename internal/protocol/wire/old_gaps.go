package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/fields"
)

// OldGaps says which of a track's slots below the sender's low watermark were gaps. It goes ahead of that watermark, so that a store
// which has missed their outcomes keeps what it has of them as late copies.
type OldGaps struct {
	Track uint8
	Slots span.Set[timeline.Slot]
	// UnknownBelow, unless it is 0, says that any slot before it may have been a gap too. 9b6c3242 skips it.
	UnknownBelow timeline.Slot
}

func (*OldGaps) kind() kind { return 81 }
func (m *OldGaps) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	fields.Slots(c, &m.Slots)
	if c.Later() {
		codec.Int(c, &m.UnknownBelow)
	}
}
