package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// Eject names the sites with which the sender would rather not exchange a channel's live bytes. It names
// its own site if its encoder is not delivering. It steers routes, binds nothing, and soon lapses.
type Ejection struct {
	Sites    outcome.SiteSet
	Punctual bool // the sender's encoder speaks on time, so if it is not delivering, that is for want of input
}

func (*Ejection) kind() kind { return 30 }

func (m *Ejection) code(c *codec.Coder) {
	codec.Uint(c, &m.Sites)
	codec.Bool(c, &m.Punctual)
}
