package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// Vouch is an owner's answer to a proxy's Question. No region had an edge above Edge, or knew of
// another End, when the Question arrived. None will until Lease after that, by the owner's clock.
type Vouch struct {
	Boot  uint64        // the Question's
	Asked time.Duration // likewise
	Edge  timeline.Slot
	End   timeline.Slot // where the channel was decided to end, or config.Forever
	Lease time.Duration
}

func (*Vouch) kind() kind { return 40 }
func (m *Vouch) code(c *codec.Coder) {
	codec.Fixed(c, &m.Boot)
	codec.Int(c, &m.Asked)
	codec.Int(c, &m.Edge)
	codec.Int(c, &m.End)
	codec.Int(c, &m.Lease)
}
