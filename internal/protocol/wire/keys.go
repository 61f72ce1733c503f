package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// MaxWantedKeys bounds Keys.Wants.
const MaxWantedKeys = 16

// Keys gives a voter one of a protected channel's key sets, or asks it for some.
type Keys struct {
	WrappingID uint64          // names the sender's wrapping key; 0 if it has none
	Wants      []timeline.Slot // the first slots of the periods whose sets the sender lacks
	WantsAll   bool            // it has none at all

	Set       []byte // a presentation record that has only keys
	Published bool   // an outcome names that set
}

func (*Keys) kind() kind { return 112 }

func (m *Keys) code(c *codec.Coder) {
	codec.Fixed(c, &m.WrappingID)
	codec.Slice(c, &m.Wants, MaxWantedKeys, codec.Int[timeline.Slot])
	codec.Bool(c, &m.WantsAll)
	codec.Bytes(c, &m.Set)
	codec.Bool(c, &m.Published)
}
