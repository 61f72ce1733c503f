package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// Leaving says that the sender would give up its copy of a decided slot, and asks whether the
// receiver keeps one. With Take, a receiver that has none should fetch one.
type Leaving struct {
	Track uint8
	Slot  timeline.Slot
	Nonce uint64 // so that an answer to an earlier question is never taken for this one's
	Take  bool
}

func (*Leaving) kind() kind { return 20 }
func (m *Leaving) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
	codec.Fixed(c, &m.Nonce)
	codec.Bool(c, &m.Take)
}

// Staying answers Leaving. At most one of its own fields is set.
type Staying struct {
	Leaving
	Keeps  bool // it has the copy, and is not leaving it
	Taking bool // it is fetching the copy
	Full   bool // it is of no use to ask about other copies for now
}

func (*Staying) kind() kind { return 21 }
func (m *Staying) code(c *codec.Coder) {
	m.Leaving.code(c)
	codec.Bool(c, &m.Keeps)
	codec.Bool(c, &m.Taking)
	codec.Bool(c, &m.Full)
}
