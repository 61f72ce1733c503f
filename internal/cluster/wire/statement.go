package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/cluster/cue"
	"lockstep/internal/media/timeline"
)

// StatementsPath is where an encoder posts its statements to a store.
const StatementsPath = "/statements"

// Limits of one post.
const (
	MaxStatementsSize = 16 << 20
	MaxOwed           = 256 // ranges of one track
	maxStatements     = 1 << 16
	maxOwingTracks    = 64
)

// Statement is what a site's encoder tells the store of one channel, several times a second, so that
// the store need not guess it from uploads. Each replaces the one before.
type Statement struct {
	Channel, Fingerprint uint64
	Timed                bool          // the encoder has had input, and so knows Now
	Now                  time.Duration // the source's time, since the channel's epoch
	// Owed lists, for each track and in order, the slots that the encoder is still making, or has
	// complete and no store has taken. It is a set and not a mark, since uploads overtake each other.
	Owed [][]Owed
	// Spoiled lists the slots that have frames missing so far. They may still be owed.
	Spoiled []Spoiled
	// Signals is the SCTE-35 that the encoder has heard, until it is past.
	Signals []cue.Signal
}

// Owed is the slots [From, To).
type Owed struct{ From, To timeline.Slot }

// AppendStatements appends the body of a post.
func AppendStatements(dst []byte, all []Statement) []byte {
	c := codec.Coder{Buf: dst}
	codec.Slice(&c, &all, maxStatements, codeStatement)
	return c.Buf
}

// ParseStatements reads the body of a post.
func ParseStatements(body []byte) (all []Statement, err error) {
	c := codec.Reader(body)
	codec.Slice(c, &all, maxStatements, codeStatement)
	return all, c.Err()
}

func codeStatement(c *codec.Coder, s *Statement) {
	frame := c.BeginFrame()
	codec.Fixed(c, &s.Channel)
	codec.Fixed(c, &s.Fingerprint)
	codec.Bool(c, &s.Timed)
	codec.Int(c, &s.Now)
	codeOwed(c, &s.Owed)
	codec.Slice(c, &s.Spoiled, 2*maxOwingTracks, func(c *codec.Coder, m *Spoiled) { m.code(c) })
	if c.More() && c.Reading() || len(s.Signals) > 0 {
		cue.CodeSignals(c, &s.Signals)
	}
	c.EndFrame(frame)
}

func codeOwed(c *codec.Coder, tracks *[][]Owed) {
	codec.Slice(c, tracks, maxOwingTracks, func(c *codec.Coder, track *[]Owed) {
		codec.Slice(c, track, MaxOwed, func(c *codec.Coder, o *Owed) {
			codec.Int(c, &o.From)
			codec.Int(c, &o.To)
			c.Check(0 <= o.From && o.From < o.To, "a range of owed slots")
		})
	})
}
