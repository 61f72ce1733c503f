package wire

import "lockstep/internal/base/codec"

// Owing has, for each track, the slots that the sender's encoder has still to upload, and may put cues in. A range is
// empty if there are none. Each replaces the last, binds nothing, and soon lapses.
type Owing struct{ Tracks []Owed }

func (*Owing) kind() kind { return 35 }

func (m *Owing) code(c *codec.Coder) {
	codec.Slice(c, &m.Tracks, maxOwingTracks, func(c *codec.Coder, o *Owed) {
		codec.Int(c, &o.From)
		codec.Int(c, &o.To)
	})
}
