package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
)

// Evidence is what the sender knows of each site's copy of a slot. It goes out as soon as the sender's own copy
// is whole, which is before that is on disk, and again before each Part for the slot.
type Evidence struct {
	Track uint8
	Slot  timeline.Slot
	Sites [outcome.Sites]outcome.Evidence
}

func (*Evidence) kind() kind { return 108 }
func (m *Evidence) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
	for site := range m.Sites {
		fields.Evidence(c, &m.Sites[site])
	}
}
