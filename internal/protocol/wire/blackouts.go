package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Blackouts is a channel's blackouts as one edition of the plan has them. A store that knows later ones answers with those.
type Blackouts struct {
	Edition uint64 // 0 for a channel that has never had any
	All     []config.Blackout
}

func (*Blackouts) kind() kind { return 113 }

func (m *Blackouts) code(c *codec.Coder) { m.Code(c) }

// Code is also the layout on a store's disk.
func (m *Blackouts) Code(c *codec.Coder) {
	codec.Uint(c, &m.Edition)
	if m.Edition != 0 {
		codec.Slice(c, &m.All, config.MaxBlackouts, presentation.CodeBlackout)
	}
}
