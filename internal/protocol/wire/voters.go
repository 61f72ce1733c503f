package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/plan/config"
)

// MaxVoters is the most stores that one statement of Voters lists. They are the newest.
const MaxVoters = 64

// Voters is what a store tells its site's encoder of a channel: which store of the site votes on which slots.
type Voters struct {
	Number uint64         // of the newest voter set that the store knows; a higher one replaces a lower
	Stores config.Tenures // from Always to Forever. A store that the sender's plan lacks has no name
}

func (v *Voters) code(c *codec.Coder) {
	codec.Uint(c, &v.Number)
	codec.Slice(c, &v.Stores, MaxVoters, func(c *codec.Coder, t *config.Tenure) {
		codec.Int(c, &t.To)
		codec.Bytes(c, &t.Store)
	})
	if !c.Reading() {
		return
	}
	from := config.Always
	for i := range v.Stores {
		t := &v.Stores[i]
		c.Check(from <= t.To, "voters are out of order")
		t.From, from = from, t.To
	}
	c.Check(len(v.Stores) == 0 || from == config.Forever, "the last voter has an end")
}
