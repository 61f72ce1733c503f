package hevc

import (
	"bytes"

	"lockstep/internal/media/bitstream"
)

// endsPlainly reads the rest of a sequence parameter set, and reports whether it ends where it should with no extension.
func endsPlainly(r *bitstream.Reader, subLayers int) bool {
	readUsability(r, subLayers)
	extended := r.Flag() && r.Int(8) != 0
	return !extended && r.Align() && len(bytes.TrimRight(r.Rest(), "\x00")) == 0
}

// Usability is what a sequence parameter set says of how to show its pictures. What it does not state is zero.
type Usability struct {
	Aspect                      int // a row of table E.1
	PixelWidth, PixelHeight     int // in place of that
	FullRange, HasColour        bool
	Primaries, Transfer, Matrix int  // as in ITU-T H.273
	Fields                      bool // each picture is one field
	TellsStructure              bool // pictures say whether they are fields
	Rate                        float64
}

// readUsability follows E.2.1. If the set is cut short, it returns what came before the cut, as decoders go by that.
func readUsability(r *bitstream.Reader, subLayers int) (u Usability) {
	const ownAspect = 255
	if r.Skip(1); !r.Flag() {
		return u
	}
	if r.Flag() {
		if u.Aspect = r.Int(8); u.Aspect == ownAspect {
			u.PixelWidth, u.PixelHeight = r.Int(16), r.Int(16)
		}
	}
	r.Skip(r.Int(1)) // overscan
	if r.Flag() {    // the signal's type and colours
		r.Skip(3)
		if u.FullRange = r.Flag(); r.Flag() {
			u.Primaries, u.Transfer, u.Matrix = r.Int(8), r.Int(8), r.Int(8)
			u.HasColour = !r.Failed()
		}
	}
	r.SkipCodes(2 * r.Int(1)) // where chroma lies
	r.Skip(1)
	u.Fields, u.TellsStructure = r.Flag(), r.Flag()
	r.SkipCodes(4 * r.Int(1)) // the window
	if r.Flag() {             // timing
		if tick, scale := r.Uint(32), r.Uint(32); tick > 0 {
			u.Rate = float64(scale) / float64(tick)
		}
		if r.SkipCodes(r.Int(1)); r.Flag() {
			skipBuffering(r, subLayers)
		}
	}
	if r.Flag() { // restrictions
		r.Skip(3)
		r.SkipCodes(5)
	}
	return u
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
