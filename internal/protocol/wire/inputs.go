package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Incomplete says that the sender's own copy of a slot will probably be short, though the slot may not have ended.
// Like Eject, it steers a route and binds nothing.
type Incomplete struct {
	Track uint8
	Slot  timeline.Slot
}

func (*Incomplete) kind() kind { return 31 }

func (m *Incomplete) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
}

// Subtitled says that the sender's encoder has brought a slot's subtitles in step with its pictures, so the next
// slots' are worth waiting for. It binds nothing.
type Subtitled struct {
	Track uint8
	Slot  timeline.Slot
}

func (*Subtitled) kind() kind { return 34 }

func (m *Subtitled) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
}

// Input tells how far a channel's input has got at the sender, and the newest Slowest-input site that it knows of.
type Input struct {
	Now    time.Duration // the source's time, since the channel's epoch
	Differ uint32        // a bit for each track whose copies the sender has found to differ
	SlowestInput
}

// Slowest-input site names the site whose input is well behind both others'. The one with the highest Version holds.
type SlowestInput struct {
	Version uint64
	Site    outcome.SiteSet // one, or none
	From    timeline.Slot
}

func (*Input) kind() kind { return 32 }

func (m *Input) code(c *codec.Coder) {
	codec.Int(c, &m.Now)
	codec.Uint(c, &m.Differ)
	codec.Uint(c, &m.Version)
	codec.Uint(c, &m.Site)
	codec.Int(c, &m.From)
}
