package hevc

import (
	"bytes"

	"lockstep/internal/media/bitstream"
)

// endsPlainly reads the rest of a sequence parameter set, and reports whether it ends where it should with no extension.
func endsPlainly(r *bitstream.Reader, subLayers int) bool {
	if r.Skip(1); r.Flag() {
		skipUsability(r, subLayers)
	}
	extended := r.Flag() && r.Int(8) != 0
	return !extended && r.Align() && len(bytes.TrimRight(r.Rest(), "\x00")) == 0
}

// skipUsability follows E.2.1.
func skipUsability(r *bitstream.Reader, subLayers int) {
	const ownAspect = 255
	if r.Flag() && r.Int(8) == ownAspect {
		r.Skip(32)
	}
	r.Skip(r.Int(1)) // overscan
	if r.Flag() {    // the signal's type and colours
		r.Skip(4)
		r.Skip(24 * r.Int(1))
	}
	r.SkipCodes(2 * r.Int(1)) // where chroma lies
	r.Skip(3)
	r.SkipCodes(4 * r.Int(1)) // the window
	if r.Flag() {             // timing
		r.Skip(64)
		if r.SkipCodes(r.Int(1)); r.Flag() {
			skipBuffering(r, subLayers)
		}
	}
	if r.Flag() { // restrictions
		r.Skip(3)
		r.SkipCodes(5)
	}
}

// skipBuffering follows E.2.2 and E.2.3.
func skipBuffering(r *bitstream.Reader, subLayers int) {
	models, inParts := r.Int(1)+r.Int(1), 0
	if models > 0 {
		inParts = r.Int(1)
		r.Skip(23 + 23*inParts)
	}
	for range subLayers + 1 {
		fixedRate, buffers := r.Flag(), 1
		fixedRate = fixedRate || r.Flag()
		if r.SkipCodes(count(fixedRate)); fixedRate || !r.Flag() {
			buffers += r.UpTo(31)
		}
		for range models * buffers {
			r.SkipCodes(2 + 2*inParts)
			r.Skip(1)
		}
	}
}
