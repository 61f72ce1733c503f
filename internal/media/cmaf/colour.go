package cmaf

import "slices"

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

// usabilityColour reads the end of an SPS as far as its colours. H.264 (E.1.1) and HEVC (E.2.1) agree that far.
func usabilityColour(sps *bitReader) Colour {
	const explicitAspect = 255
	if present := sps.flag(); !present {
		return Colour{}
	}
	if sps.flag() && sps.read(8) == explicitAspect {
		sps.read(16)
		sps.read(16)
	}
	if overscan := sps.flag(); overscan {
		sps.flag()
	}
	if signalType := sps.flag(); !signalType {
		return Colour{}
	}
	sps.read(3)
	fullRange, described := sps.flag(), sps.flag()
	c := newColour(sps.read(8), sps.read(8), sps.read(8), fullRange)
	if !described || sps.r.err != nil {
		return Colour{}
	}
	return c
}

// avcColour walks the first SPS of an avcC (H.264, 7.3.2.1.1).
func avcColour(avcC []byte) Colour {
	config := reader{rest: avcC}
	config.take(5)
	units := config.units(int(config.u8() & 0x1f))
	if len(units) == 0 {
		return Colour{}
	}
	sps := payload(units[0])
	profile := sps.read(16) & 0xff
	sps.read(16)
	sps.golomb()
	if !slices.Contains([]int{66, 77, 88}, profile) { // all but Baseline, Main and Extended
		skipAVCFormat(sps)
	}
	sps.golomb()
	switch orderType := sps.golomb(); orderType {
	case 0:
		sps.golomb()
	case 1:
		sps.flag()
		sps.skipGolombs(2)
		sps.skipGolombs(sps.golomb())
	}
	sps.golomb() // reference frames
	sps.flag()
	sps.skipGolombs(2) // size
	if onlyFrames := sps.flag(); !onlyFrames {
		sps.flag()
	}
	sps.flag()
	if cropped := sps.flag(); cropped {
		sps.skipGolombs(4)
	}
	return usabilityColour(sps)
}

// skipAVCFormat steps over the chroma format, the bit depths and the scaling lists.
func skipAVCFormat(sps *bitReader) {
	const chroma444 = 3
	lists := 8
	if sps.golomb() == chroma444 {
		sps.flag()
		lists = 12
	}
	sps.skipGolombs(2)
	sps.flag()
	if scaled := sps.flag(); !scaled {
		return
	}
	for list := range lists {
		if present := sps.flag(); !present {
			continue
		}
		left := 16
		if list >= 6 {
			left = 64
		}
		for scale := 8; left > 0 && scale != 0; left-- {
			code := sps.golomb() // 1, 2, 3, 4 stand for 1, -1, 2, -2
			scale = (scale + (code+1)/2*(code%2*2-1)) & 0xff
		}
	}
}

// hevcColour walks the first SPS of an hvcC (H.265, 7.3.2.2).
func hevcColour(hvcC []byte) Colour {
	config := reader{rest: hvcC}
	config.take(hevcFields)
	for range config.u8() {
		if kind, units := config.u8(), config.units(int(config.u16())); kind&unitType == hevcSPSType && len(units) > 0 {
			sps := payload(units[0])
			skipHEVCReferences(sps, skipHEVCFormat(sps))
			sps.read(2)
			return usabilityColour(sps)
		}
	}
	return Colour{}
}

// skipHEVCFormat steps over all before the reference picture sets, and returns the bits of a picture's order count.
func skipHEVCFormat(sps *bitReader) (orderBits int) {
	const profileBytes, chroma444 = 11, 3
	subLayers := sps.read(24) >> 1 & 7
	sps.r.take(profileBytes + 1)
	if subLayers > 0 {
		present := sps.read(16)
		for layer := range subLayers {
			has := present >> (14 - 2*layer)
			sps.r.take(has>>1&1*profileBytes + has&1)
		}
	}
	if sps.golomb(); sps.golomb() == chroma444 {
		sps.flag()
	}
	sps.skipGolombs(2) // size
	if cropped := sps.flag(); cropped {
		sps.skipGolombs(4)
	}
	sps.skipGolombs(2) // bit depths
	orderBits = min(sps.golomb()+4, 16)
	sps.skipGolombs(3 * (1 + sps.read(1)*subLayers)) // buffering
	sps.skipGolombs(6)                               // block sizes
	if scaled := sps.flag(); scaled && sps.flag() {
		for size, lists := range []int{6, 6, 6, 2} {
			for range lists {
				if explicit := sps.flag(); explicit {
					sps.skipGolombs([]int{16, 64, 65, 65}[size])
				} else {
					sps.golomb()
				}
			}
		}
	}
	sps.read(2)
	if pcm := sps.flag(); pcm {
		sps.read(8)
		sps.skipGolombs(2)
		sps.flag()
	}
	return orderBits
}

// skipHEVCReferences steps over the short-term and long-term reference picture sets.
func skipHEVCReferences(sps *bitReader, orderBits int) {
	const most = 64
	pictures := 0 // in the set before
	for set := range min(sps.golomb(), most) {
		if predicted := set > 0 && sps.flag(); predicted {
			sps.flag()
			sps.golomb()
			candidates := pictures + 1
			for pictures = 0; candidates > 0; candidates-- {
				if used := sps.flag(); used || sps.flag() {
					pictures++
				}
			}
			continue
		}
		pictures = min(sps.golomb()+sps.golomb(), most)
		for range pictures {
			sps.golomb()
			sps.flag()
		}
	}
	if longTerm := sps.flag(); longTerm {
		for range min(sps.golomb(), most) {
			sps.read(orderBits + 1)
		}
	}
}
