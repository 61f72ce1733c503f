package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
)

// MaxHeldEvidence is how many slots of one track a progress report has evidence of.
const MaxHeldEvidence = 64

// HeldEvidence is that of a complete copy which an encoder holds back for its store's sake.
type HeldEvidence struct {
	Track uint8
	Slot  timeline.Slot
	outcome.Evidence
}

func codeHeldEvidence(c *codec.Coder, all *[]HeldEvidence) {
	codec.Slice(c, all, MaxHeldEvidence*maxPendingSlotsTracks, func(c *codec.Coder, h *HeldEvidence) {
		codec.Uint(c, &h.Track)
		codec.Int(c, &h.Slot)
		fields.Evidence(c, &h.Evidence)
	})
}
