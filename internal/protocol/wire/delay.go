package wire

import "lockstep/internal/base/codec"

// Delay says by how many ticks the sender's encoder presents a track's parts late. Only stores before outcome.Recorded send it, and it is ignored.
type Delay struct {
	Track uint8
	Ticks int64
}

func (*Delay) kind() kind { return 55 }

func (m *Delay) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Ticks)
}
