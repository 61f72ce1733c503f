package cmaf

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"lockstep/internal/media/hevc"
)

// Colour is a track's colour space, in the code points of ITU-T H.273. The zero Colour is not stated.
type Colour struct {
	Primaries, Transfer, Matrix int
	FullRange                   bool
}

func newColour(primaries, transfer, matrix int, fullRange bool) Colour {
	const unspecified = 2
	if primaries == unspecified && transfer == unspecified && matrix == unspecified {
		return Colour{}
	}
	return Colour{primaries, transfer, matrix, fullRange}
}

// boxColour reads the colr box among those of a sample entry.
func boxColour(boxes []byte) Colour {
	colr := open(boxes, "colr")
	kind := Type(colr.u32()).String()
	primaries, transfer, matrix := int(colr.u16()), int(colr.u16()), int(colr.u16())
	if colr.err != nil || kind != "nclx" && kind != "nclc" {
		return Colour{}
	}
	return newColour(primaries, transfer, matrix, colr.u8()&0x80 != 0)
}

func (w *writer) colour(c Colour) {
	if c == (Colour{}) {
		return
	}
	w.box("colr", func() {
		w.text("nclx")
		w.u16(uint16(c.Primaries), uint16(c.Transfer), uint16(c.Matrix))
		if c.FullRange {
			w.bytes(0x80)
		} else {
			w.bytes(0)
		}
	})
}

// avcColour reads the first SPS of an avcC.
func avcColour(avcC []byte) Colour {
	config := reader{rest: avcC}
	config.take(5)
	units := config.units(int(config.u8() & 0x1f))
	if len(units) == 0 {
		return Colour{}
	}
	sps, _ := ReadSPS(units[0])
	if v := sps.VUI; v != nil && v.ColourDescriptionPresentFlag {
		return newColour(int(v.ColourPrimaries), int(v.TransferCharacteristics), int(v.MatrixCoefficients), v.VideoFullRangeFlag)
	}
	return Colour{}
}

// hevcColour reads the first SPS of an hvcC. It also reports whether c35a30af, which read it with mediacommon, missed the colours.
func hevcColour(hvcC []byte) (_ Colour, wasMissed bool) {
	config := reader{rest: hvcC}
	config.take(hevcFields)
	for range config.u8() {
		kind, units := config.u8(), config.units(int(config.u16()))
		if kind&unitType != hevcSPSType || len(units) == 0 {
			continue
		}
		d, _ := hevc.Describe(units[0])
		if !d.HasColour {
			break
		}
		var sps h265.SPS
		_ = sps.Unmarshal(units[0]) // what it had read until an error counted
		return newColour(d.Primaries, d.Transfer, d.Matrix, d.FullRange), sps.VUI == nil
	}
	return Colour{}, false
}
