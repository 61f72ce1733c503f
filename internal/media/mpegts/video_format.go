package mpegts

import (
	"bytes"
	"cmp"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// Look is the part of a Form that says how decoded samples make a picture.
type VideoFormat struct {
	Width, Height int
	Chroma, Depth int     // the chroma format's number, and the bits of a sample
	Pixel         float64 // a sample's width over its height, or 0 if that is not stated
	Halved        bool    // each picture is one field, of a frame that is twice as high

	Primaries, Transfer, Matrix int // as in ITU-T H.273
	FullRange                   bool
}

// unstated is the code of a colour property that the headers leave open.
const unstated = 2

// StatesColour reports whether the headers have a description of the colour.
func (l VideoFormat) StatesColour() bool {
	return l.Primaries != unstated || l.Transfer != unstated || l.Matrix != unstated
}

// After returns l with the shape and colour of earlier pictures of its size, where it states none. Some encoders
// state those in only some keyframes.
func (l VideoFormat) After(was VideoFormat) VideoFormat {
	if l.Width != was.Width || l.Height != was.Height {
		return l
	}
	if !l.StatesColour() {
		l.Primaries, l.Transfer, l.Matrix, l.FullRange = was.Primaries, was.Transfer, was.Matrix, l.FullRange || was.FullRange
	}
	l.Pixel = cmp.Or(l.Pixel, was.Pixel)
	return l
}

var pixels = [256]float64{1: 1, 12. / 11, 10. / 11, 16. / 11, 40. / 33, 24. / 11, 20. / 11, 32. / 11, 80. / 33, 18. / 11, 15. / 11, 64. / 33, 160. / 99, 4. / 3, 1.5, 2}

func videoFormatOf(width, height int, chroma, extraBits uint32) VideoFormat {
	return VideoFormat{Width: width, Height: height, Chroma: int(chroma), Depth: 8 + int(extraBits), Primaries: unstated, Transfer: unstated, Matrix: unstated}
}

func pixelOf(code uint8, width, height uint16) float64 {
	if height > 0 {
		return float64(width) / float64(height)
	}
	return pixels[code]
}

func (l *VideoFormat) describe(primaries, transfer, matrix uint8) {
	l.Primaries, l.Transfer, l.Matrix = int(primaries), int(transfer), int(matrix)
}

func h264VideoFormat(s h264.SPS) VideoFormat {
	l := videoFormatOf(s.Width(), s.Height(), s.ChromaFormatIdc, s.BitDepthLumaMinus8)
	if v := s.VUI; v != nil {
		l.Pixel, l.FullRange = pixelOf(v.AspectRatioIdc, v.SarWidth, v.SarHeight), v.VideoFullRangeFlag
		if v.ColourDescriptionPresentFlag {
			l.describe(v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients)
		}
	}
	return l
}

func hevcVideoFormat(s h265.SPS) VideoFormat {
	// Some encoders flag whole frames as fields, or state a pixel that makes up for the missing rows.
	// Only a true field is wider than any programme.
	const widestProgramme = 2.4
	l := videoFormatOf(s.Width(), s.Height(), s.ChromaFormatIdc, s.BitDepthLumaMinus8)
	if v := s.VUI; v != nil {
		l.Pixel, l.FullRange = pixelOf(v.AspectRatioIdc, v.SarWidth, v.SarHeight), v.VideoFullRangeFlag
		if v.ColourDescriptionPresentFlag {
			l.describe(v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients)
		}
		l.Halved = v.FieldSeqFlag && cmp.Or(l.Pixel, 1)*float64(l.Width) > widestProgramme*float64(l.Height)
	}
	return l
}

// mpeg2Look reads a sequence header, and the picture's extensions to it.
func mpeg2VideoFormat(header, picture []byte) VideoFormat {
	const extension, sequence, display = 0xb5, 1, 2
	l := videoFormatOf(int(header[1])<<4|int(header[2]>>4), int(header[2]&15)<<8|int(header[3]), 1, 0)
	l.Pixel = 1
	if shape := [16]float64{2: 4. / 3, 16. / 9, 2.21}[header[4]>>4]; shape > 0 && l.Width > 0 {
		l.Pixel = shape * float64(l.Height) / float64(l.Width)
	}
	for e := range bytes.SplitSeq(picture, startCode) {
		switch {
		case len(e) < 5 || e[0] != extension:
		case e[1]>>4 == sequence:
			l.Chroma = int(e[2] >> 1 & 3)
		case e[1]>>4 == display && e[1]&1 == 1:
			l.describe(e[2], e[3], e[4])
		}
	}
	return l
}
