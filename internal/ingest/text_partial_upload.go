package ingest

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// A partial upload of subtitles is the samples that one request brought of a slot whose copy it did not make.
// They are in the channel's own form, so they hold under any init segment.

func codeTextPartialUpload(c *codec.Coder, samples *[]cmaf.Sample) {
	codeVersion(c, textPartialUpload)
	codec.Slice(c, samples, cmaf.MaxSamples, func(c *codec.Coder, s *cmaf.Sample) {
		codec.Int(c, &s.DecodeTime)
		codec.Int(c, &s.Duration)
		codec.Bytes(c, &s.Data)
	})
}

// setTextAside makes a partial upload of each slot that the request leaves unfinished.
func (u *Upload) setTextAside() {
	if !u.mayResume() {
		return
	}
	for _, t := range u.brought {
		var c codec.Coder
		codeTextPartialUpload(&c, &t.samples)
		u.partialUploads = append(u.partialUploads, partialUpload{u.ref(t.slot), seal(c.Buf)})
	}
}

// recallText brings back what earlier requests left of slot n, unless the track has it in memory.
func (u *Upload) recallText(n timeline.Slot) {
	open, g := &u.Track.text, &u.config.Grid
	if !u.mayResume() || slices.ContainsFunc(*open, func(t *textSlot) bool { return t.slot == n }) {
		return
	}
	for _, b := range u.Host.PartialUploads(u.ref(n)) {
		var samples []cmaf.Sample
		c := unseal(b)
		if codeTextPartialUpload(c, &samples); c.Err() == nil {
			_ = open.turnTo(n).add(samples, g.Name(n), g.Name(n+1)) // a slot that is full refuses the present fragment too
		}
	}
}
