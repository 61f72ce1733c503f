package ingest

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// A partial upload of subtitles is the samples that one request brought of a slot whose copy it did not make.
// They are in the channel's own form, so they hold under any init segment. Their flaws follow, if they have any.

func codeTextPartialUpload(c *codec.Coder, samples *[]cmaf.Sample, flaws *outcome.Flaws) {
	codeVersion(c, textPartialUpload)
	codec.Slice(c, samples, cmaf.MaxSamples, func(c *codec.Coder, s *cmaf.Sample) {
		codec.Int(c, &s.DecodeTime)
		codec.Int(c, &s.Duration)
		codec.Bytes(c, &s.Data)
	})
	if *flaws != 0 || c.Reading() && c.More() {
		codec.Uint(c, flaws)
	}
}

// setTextAside makes a partial upload of each slot that the request leaves unfinished.
func (u *Upload) setTextAside() {
	if !u.mayResume() {
		return
	}
	for _, t := range u.brought {
		var c codec.Coder
		codeTextPartialUpload(&c, &t.samples, &t.flaws)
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
		var flaws outcome.Flaws
		c := unseal(b)
		if codeTextPartialUpload(c, &samples, &flaws); c.Err() == nil {
			_ = u.addText(open.turnTo(n), samples, flaws, g.Name(n), g.Name(n+1)) // a slot that is full refuses the present fragment too
		}
	}
}
