package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/voterset"
)

// Join asks for the sender's site's membership in the next voter set.
type Join struct {
	VoterSet uint64 // the newest that it knows
	Token    uint64
}

func (*Join) kind() kind { return 5 }
func (m *Join) code(c *codec.Coder) {
	codec.Uint(c, &m.VoterSet)
	codec.Uint(c, &m.Token)
}

// Proposal is a member's part in deciding the successor of a voter set.
type Proposal struct {
	VoterSet uint64
	Record   voterset.Record
	Wish     voterset.Wish
	// Members that cannot reach each other go by way of a store that asks for the third membership. To it, a proposal
	// names the member that it is For; from it, its Author. Both are otherwise 0.
	For, Author uint64

	Blackouts Blackouts // the sender's, so that no later voter set is without them
}

func (*Proposal) kind() kind { return 6 }
func (m *Proposal) code(c *codec.Coder) {
	codec.Uint(c, &m.VoterSet)
	m.Record.Code(c)
	m.Wish.Code(c)
	codec.Fixed(c, &m.For)
	codec.Fixed(c, &m.Author)
	m.Blackouts.Code(c)
}

// VoterSets tells a store which voter sets are decided. Any that it leaves out lie below LowWatermark.
type VoterSets struct {
	LowWatermark outcome.Bookmark
	Chain        voterset.Chain
	Blackouts    Blackouts // as in a Proposal
}

func (*VoterSets) kind() kind { return 7 }
func (m *VoterSets) code(c *codec.Coder) {
	fields.Bookmark(c, &m.LowWatermark)
	m.Chain.Code(c)
	m.Blackouts.Code(c)
	c.Check(len(m.Chain) > 0, "no bench")
}

// Lack is a late store's word that it will get no copy of the slots [From, To). A peer passes it to the
// store that stands in at Site. It binds nothing.
type Lack struct {
	Site     outcome.Site
	Track    uint8
	From, To timeline.Slot
	Disowned bool // the site's encoder has said that it has none, so this is not just for its silence
}

func (*Lack) kind() kind { return 15 }
func (m *Lack) code(c *codec.Coder) {
	codec.Uint(c, &m.Site)
	codec.Uint(c, &m.Track)
	fields.Range(c, &m.From, &m.To)
	codec.Bool(c, &m.Disowned)
	c.Check(m.Site < outcome.Sites, "no such site")
}
