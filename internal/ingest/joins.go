package ingest

import (
	"hash/crc32"
	"slices"

	"lockstep/internal/media/timeline"
)

// Pictures decode only after those of their own encoder, and nothing in a chunk says whose it is. So a request carries on
// another's copy only if one of these shows that it may:
//
//   - Both name the same run. A name shows nothing in a slot of which it has sent two versions, since two encoders then share it.
//   - It repeats the copy's last whole frame, as an encoder does that reconnects.
//   - It starts at a sync sample, and completes the copy (splice.go).
//
// A request that has none of them is refused, since its frames could never be published.

// maker stands for the encoder of a chunk: its run, or else its request's visit to the slot.
type maker struct {
	run   string
	visit uint64
}

// proof says that a visit has repeated or brought a copy's last whole frame, when the copy had so many.
type proof struct {
	visit  uint64
	filled int
}

// trusts reports whether a name shows that requests for a slot are one encoder's.
func (t *Track) trusts(run string, slot timeline.Slot) bool {
	return run != "" && !slices.ContainsFunc(t.unfinished, func(a *assembly) bool { return a.contradicted && a.run == run && a.ref.Slot == slot })
}

func (t *Track) makerOf(p *parked) maker {
	if t.trusts(p.run, p.slot) {
		return maker{run: p.run}
	}
	return maker{p.run, p.visit}
}

// compareCopies notes which unfinished copies have other bytes for the same frames, under the same run and encoding.
func (t *Track) compareCopies() {
	for i, a := range t.unfinished {
		for _, b := range t.unfinished[i+1:] {
			both := min(a.filled, b.filled)
			if a.isFor(b.ref.Slot, b.run, b.encoding) && !slices.Equal(a.frames[:both], b.frames[:both]) {
				a.contradicted, b.contradicted = true, true
			}
		}
	}
}

func (a *assembly) isFor(slot timeline.Slot, run string, e *encoding) bool {
	return a.ref.Slot == slot && a.run == run && a.encoding.digest == e.digest
}

// isProvenBy reports whether a parked chunk may go into the copy, whatever its name.
func (a *assembly) isProvenBy(p *parked) bool {
	index, fit := a.find(p.frames[0], false)
	switch {
	case fit != joins:
		return false
	case index == a.filled:
		resumesBrokenChunk := index < len(a.frames) && p.frames[0].sync // which splice cannot, since its header is written
		return resumesBrokenChunk || a.proof == proof{p.visit, index}
	}
	data := p.data
	for i, f := range p.frames[:min(len(p.frames), a.filled-index)] {
		if own := &a.frames[index+i]; own.frame != f || own.sum != crc32.Checksum(data[:f.size], castagnoli) {
			return false
		}
		data = data[f.size:]
	}
	return true
}

// copyFor returns the copy that a parked chunk may bring on, or nil.
func (t *Track) copyFor(p *parked) *assembly {
	for _, a := range slices.Backward(t.unfinished) {
		if !t.trusts(p.run, p.slot) && a.isFor(p.slot, p.run, p.encoding) && a.isProvenBy(p) {
			return a
		}
	}
	return t.unfinishedOf(p.slot, p.run, p.encoding)
}

// checkJoined refuses a visit that began within a group of pictures, if nothing has shown whose that is.
func (u *Upload) checkJoined() error {
	v, t := &u.visit, u.Track
	stranded := func(p parked) bool { return p.visit == v.serial && p.begins && !p.frames[0].sync }
	switch {
	case t.trusts(u.Run, v.Slot) || !slices.ContainsFunc(t.parked, stranded):
		return nil
	case u.Run != "":
		return u.twoVersions()
	}
	return refuse(ErrUnjoined, "it starts within slot %d with no keyframe, and may be another encoder's; "+
		"name the run in a Lockstep-Run header or with ?run=, or send the segment from its start", v.Slot)
}

func (u *Upload) twoVersions() error {
	return refuse(ErrUnjoined, "slot %d has come in two versions; give each start of an encoder a run name of its own, or send the segment from its start", u.visit.Slot)
}
