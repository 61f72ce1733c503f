package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
)

// LateOffer asks a store of another site to hold a late copy too. Its answer is the same message, with Held and no Init.
type LateOffer struct {
	LateCopy
	Unjudged bool   // the verdict on its encoder's clock is still to come
	Channel  string // the channel's name, if the sender's plan no longer has it
	Init     []byte // empty for a store that is not asked to fetch it
	Held     bool   // the store has that copy on disk, or one that is as good
}

func (*LateOffer) kind() kind { return 82 }
func (m *LateOffer) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
	fields.Value(c, &m.Value)
	codec.Uint(c, &m.Maker)
	for _, flag := range [...]*bool{&m.Flawed, &m.Doubted, &m.Unsure, &m.Unjudged, &m.Held} {
		codec.Bool(c, flag)
	}
	codec.Bytes(c, &m.Channel)
	codec.Bytes(c, &m.Init)
	c.Check(m.Track < config.MaxTracks && !m.IsGap(), "a late copy is of no segment")
}
