package hevc

import "bytes"

// endsPlainly reads the rest of a sequence parameter set, and reports whether it ends where it should with no extension.
func endsPlainly(r *reader, subLayers int) bool {
	if r.skip(1); r.flag() {
		skipUsability(r, subLayers)
	}
	extended := r.flag() && r.bits(8) != 0
	return !extended && r.align() && len(bytes.TrimRight(r.data, "\x00")) == r.at/8
}

// skipUsability follows E.2.1.
func skipUsability(r *reader, subLayers int) {
	const ownAspect = 255
	if r.flag() && r.bits(8) == ownAspect {
		r.skip(32)
	}
	r.skip(r.bits(1)) // overscan
	if r.flag() {     // the signal's type and colours
		r.skip(4)
		r.skip(24 * r.bits(1))
	}
	r.skipCodes(2 * r.bits(1)) // where chroma lies
	r.skip(3)
	r.skipCodes(4 * r.bits(1)) // the window
	if r.flag() {              // timing
		r.skip(64)
		if r.skipCodes(r.bits(1)); r.flag() {
			skipBuffering(r, subLayers)
		}
	}
	if r.flag() { // restrictions
		r.skip(3)
		r.skipCodes(5)
	}
}

// skipBuffering follows E.2.2 and E.2.3.
func skipBuffering(r *reader, subLayers int) {
	models, inParts := r.bits(1)+r.bits(1), 0
	if models > 0 {
		inParts = r.bits(1)
		r.skip(23 + 23*inParts)
	}
	for range subLayers + 1 {
		fixedRate, buffers := r.flag(), 1
		fixedRate = fixedRate || r.flag()
		if r.skipCodes(count(fixedRate)); fixedRate || !r.flag() {
			buffers += r.upTo(31)
		}
		for range models * buffers {
			r.skipCodes(2 + 2*inParts)
			r.skip(1)
		}
	}
}
