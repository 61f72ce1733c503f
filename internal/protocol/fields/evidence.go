package fields

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// Evidence codes a copy's evidence, or none in two bytes. It is a frame, so that it can gain fields.
func Evidence(c *codec.Coder, e *outcome.Evidence) {
	codec.Bool(c, &e.Measured)
	codec.Bool(c, &e.Scored)
	if !e.Stated() {
		return
	}
	defer c.EndFrame(c.BeginFrame())
	codec.Uint(c, &e.Losses)
	codec.Bool(c, &e.OtherStream)
	codec.Bool(c, &e.OtherProgramme)
	codec.Uint(c, &e.Score)
	if e.Measured {
		codec.Uint(c, &e.Input)
		codec.Fixed(c, &e.Fingerprint)
		codec.Array(c, e.Luma[:])
		for _, n := range [...]*uint32{&e.Size, &e.Pictures, &e.Black, &e.Frozen, &e.Silent} {
			codec.Uint(c, n)
		}
		codec.Uint(c, &e.Anchor.Series)
		codec.Int(c, &e.Anchor.From)
		codec.Int(c, &e.Anchor.Offset)
		codec.Array(c, e.Samples[:])
		codec.Array(c, e.Outline.Layout[:])
		codec.Array(c, e.Outline.Change[:])
	}
}
