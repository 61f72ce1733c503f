package presentation

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/plan/config"
)

// BlackedOut reports whether an output has the slate in the slots that name the record.
func (r *Record) BlackedOut(output string) bool {
	return slices.ContainsFunc(r.Blackouts, func(b config.Blackout) bool { return b.Hides(output) })
}

// CodeBlackout is its layout in records and messages.
func CodeBlackout(c *codec.Coder, b *config.Blackout) {
	defer c.EndFrame(c.BeginFrame())
	codec.Int(c, &b.From)
	codec.Int(c, &b.To)
	codec.Slice(c, &b.Outputs, config.MaxBlackoutOutputs, codec.Bytes[string])
}
