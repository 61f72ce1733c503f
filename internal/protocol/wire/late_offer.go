package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
)

// LateOffer asks a store of another site to hold a late copy too. Its answer is the same message, with Held and no Init.
type LateOffer struct {
	LateCopy
	Unjudged bool   // the verdict on its encoder's clock is still to come
	Channel  string // the channel's name, if the sender's plan no longer has it
	Init     []byte // empty for a store that is not asked to fetch it
	Held     bool   // the store has that copy on disk, or one that is as good
	// These need outcome.Accounted.
	Lost   bool       // the sender has had that copy, and cannot read it any more
	Upload LateUpload // of a copy that is Unjudged
}

// LateUpload is when a late copy came from its encoder. With it, a second site can judge the encoder's clock if the first is lost.
type LateUpload struct {
	Behind  time.Duration // since its slot began
	Segment time.Duration // 0 if nothing is known
	Parts   int64         // slots in a segment
}

// Code writes or reads a LateUpload.
func (u *LateUpload) Code(c *codec.Coder) {
	codec.Int(c, &u.Behind)
	codec.Int(c, &u.Segment)
	codec.Int(c, &u.Parts)
	c.Check(u.Segment >= 0 && 0 <= u.Parts && u.Parts <= 1<<10, "a late copy's timing")
}

func (*LateOffer) kind() kind { return 82 }
func (m *LateOffer) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
	fields.Value(c, &m.Value)
	codec.Uint(c, &m.Maker)
	for _, flag := range [...]*bool{&m.Flawed, &m.Doubted, &m.Unsure, &m.Unjudged, &m.Held} {
		codec.Bool(c, flag)
	}
	codec.Bytes(c, &m.Channel)
	codec.Bytes(c, &m.Init)
	if c.Later() {
		codec.Bool(c, &m.Lost)
		m.Upload.Code(c)
	}
	c.Check(m.Track < config.MaxTracks && !m.IsGap(), "a late copy is of no segment")
}
