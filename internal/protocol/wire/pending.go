package wire

import "lockstep/internal/base/codec"

// Owing has, for each track, the slots that the sender's encoder has still to upload, and may put cues in. A range is
// empty if there are none. Each replaces the last, binds nothing, and soon lapses.
type PendingSlots struct{ Tracks []Pending }

func (*PendingSlots) kind() kind { return 35 }

func (m *PendingSlots) code(c *codec.Coder) {
	codec.Slice(c, &m.Tracks, maxPendingSlotsTracks, func(c *codec.Coder, o *Pending) {
		codec.Int(c, &o.From)
		codec.Int(c, &o.To)
	})
}
