package config

import (
	"math"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// sameShape is how far two shapes may differ and pass for one, as 720 columns do where 704 make 16:9.
const sameShape = 0.04

// SameShape reports whether two shapes, each a width over a height, pass for one.
func SameShape(a, b float64) bool { return math.Abs(a/b-1) < sameShape }

// Ratio returns the width over the height.
func (a Aspect) Ratio() float64 { return float64(a.Width) / float64(a.Height) }

// Undeclared returns the Colour and Aspect that a feed's video track keeps where it declares none, if its channel opens
// with pictures of that colour and shape. A shape of 0 is not stated.
//
// It keeps HDR and a wide gamut, and all else is BT.709. Its pixels are square, unless the pictures are wider than its frame, as
// 16:9 is than 720x576. Narrower ones get bars, so that a channel which opens on an old programme does not stay 4:3.
func (t *Track) Undeclared(colour cmaf.Colour, shape float64) Format {
	f := Format{Colour: BT709, Aspect: aspectOf(int64(t.Width), int64(t.Height))}
	switch {
	case colour.Transfer == PQ.CodePoints().Transfer:
		f.Colour = PQ
	case colour.Transfer == HLG.CodePoints().Transfer:
		f.Colour = HLG
	case colour.Primaries == BT2020.CodePoints().Primaries:
		f.Colour = BT2020
	}
	const steps, widest = 360, 16
	switch {
	case shape < f.Aspect.Ratio() || SameShape(shape, f.Aspect.Ratio()):
	case SameShape(shape, 16./9):
		f.Aspect = Aspect{16, 9}
	case SameShape(shape, 4./3):
		f.Aspect = Aspect{4, 3}
	default:
		f.Aspect = aspectOf(int64(math.Round(min(shape, widest)*steps)), steps)
	}
	return f
}

func aspectOf(width, height int64) Aspect {
	lowest := timeline.NewRatio(width, max(height, 1))
	return Aspect{lowest.Num, lowest.Den}
}
