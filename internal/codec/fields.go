package codec

import (
	"lockstep/internal/agreement"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// MaxTracks bounds every list that has an element for each track.
const MaxTracks = 64

// Range codes the slots [from, to), which must not be empty.
func Range(c *Coder, from, to *timeline.Slot) {
	length := uint64(*to - *from)
	Int(c, from)
	Uint(c, &length)
	if c.reading {
		*to = *from + int64(length)
		c.Check(*from < *to, "range of slots is empty")
	}
}

// Value codes a segment's size and digest, or a gap in one byte.
func Value(c *Coder, v *outcome.Value) {
	Uint(c, &v.Size)
	digest(c, v)
}

func digest(c *Coder, v *outcome.Value) {
	switch {
	case v.IsGap():
	case c.reading:
		copy(v.Digest[:], c.take(len(v.Digest)))
	default:
		c.Buf = append(c.Buf, v.Digest[:]...)
	}
}

// decree codes a Value, with the mark of a pause in the bit above its size.
func decree(c *Coder, v *outcome.Value, paused *bool) {
	const mark = 1 << 32
	size := uint64(v.Size)
	if *paused {
		size |= mark
	}
	Uint(c, &size)
	if c.reading {
		c.Check(size != mark && size < 2*mark, "a size is too large, or a gap has the mark of a pause")
		v.Size, *paused = uint32(size), size&mark != 0
	}
	digest(c, v)
}

// Choice codes a decided value and its holders.
func Choice(c *Coder, v *outcome.Choice) {
	decree(c, &v.Value, &v.Paused)
	Uint(c, &v.Holders)
}

// Mark codes a point in a channel's history.
func Mark(c *Coder, m *outcome.Mark) {
	Int(c, &m.Below)
	Int(c, &m.Run)
}

// Record codes a site's part in a slot.
func Record(c *Coder, r *agreement.Record) {
	decree(c, &r.Offer.Value, &r.Offer.Paused)
	Uint(c, &r.Stage)
	Uint(c, &r.Promised)
	Bool(c, &r.Voted)
	if r.Voted {
		Uint(c, &r.VotedIn)
		decree(c, &r.Vote.Value, &r.Vote.Paused)
	}
	c.Check(r.Stage <= agreement.Abstains && r.VotedIn <= r.Promised && r.Promised.Leader() < outcome.Sites,
		"record has an unknown stage or ballot")
}
