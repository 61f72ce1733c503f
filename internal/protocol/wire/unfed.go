package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// Unfed says that every slot of a track below some slot is decided, and none with media.
type Unfed struct {
	Track  uint8
	Below  timeline.Slot
	Format uint8 // the slate.Format that the last of those gaps names, or 0
}

func (*Unfed) kind() kind { return 36 }

func (m *Unfed) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Below)
	codec.Uint(c, &m.Format)
}
