package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/anchor"
)

// Anchors is all that a voter has to say of a channel's feeds.
type Anchors anchor.Message

func (*Anchors) kind() kind            { return 100 }
func (m *Anchors) code(c *codec.Coder) { (*anchor.Message)(m).Code(c) }
