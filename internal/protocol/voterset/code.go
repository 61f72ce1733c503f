package voterset

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// maxVoterSets bounds a chain. One is added by each move and each lost disk, and kept for the retention.
const maxVoterSets = 1 << 16

// Code reads or writes the member.
func (m *Member) Code(c *codec.Coder) {
	codec.Fixed(c, &m.Store)
	codec.Uint(c, &m.Token)
}

// Code reads or writes the voter set.
func (b *Set) Code(c *codec.Coder) {
	codec.Uint(c, &b.Number)
	codec.Int(c, &b.From)
	for site := range b.Members {
		b.Members[site].Code(c)
	}
	b.Ladder.code(c)
}

func (l *Ladder) code(c *codec.Coder) {
	codec.Uint(c, &l.Started)
	codec.Uint(c, &l.Ended)
	c.Check((l.Started|l.Ended)&^outcome.TracksTurned == 0, "a ladder has marks that name no track")
}

// Code reads or writes the chain.
func (chain *Chain) Code(c *codec.Coder) {
	codec.Slice(c, chain, maxVoterSets, func(c *codec.Coder, b *Set) { b.Code(c) })
}

// Code reads or writes the record.
func (r *Record) Code(c *codec.Coder) {
	codec.Uint(c, &r.Promised)
	codec.Int(c, &r.Seal)
	codec.Int(c, &r.Clear)
	if codec.Uint(c, &r.VotedIn); r.VotedIn != 0 {
		r.Vote.Code(c)
	} else {
		r.Vote = Set{}
	}
}

// Code reads or writes the wish.
func (w *Wish) Code(c *codec.Coder) {
	codec.Int(c, &w.End)
	for site := range w.Sites {
		codec.Fixed(c, &w.Sites[site].Store)
		codec.Int(c, &w.Sites[site].From)
		w.Sites[site].Joiner.Code(c)
	}
	codec.Uint(c, &w.Turn.Edition)
	codec.Int(c, &w.Turn.From)
	w.Turn.Ladder.code(c)
	codec.Bool(c, &w.TurnDue)
}
