package mpegts

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"lockstep/internal/media/hevc"
)

// VideoFormat is the part of a Form that says how decoded samples make a picture.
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

// Shape returns the width over the height in which a whole frame is shown, or 0 if that is not stated.
func (l VideoFormat) Shape() float64 {
	rows := float64(max(l.Height, 1))
	if l.Halved {
		rows *= 2
	}
	return l.Pixel * float64(l.Width) / rows
}

// WithoutShape returns a unit whose MPEG-2 sequence header, if it has one, says that pixels are square. At a new
// aspect ratio ffmpeg's decoder starts afresh, and drops the picture that it holds.
func (u Unit) WithoutShape() Unit {
	const shapeAt, square = 7, 0x10
	if !u.Key || u.Stream.IsH264() || u.Stream.IsHEVC() {
		return u
	}
	at := bytes.Index(u.Data, []byte{0, 0, 1, 0xb3})
	if at >= 0 && at+shapeAt < len(u.Data) {
		u.Data = bytes.Clone(u.Data)
		u.Data[at+shapeAt] = u.Data[at+shapeAt]&15 | square
	}
	return u
}

// AsContinuation returns a keyframe that starts no new sequence without its sequence parameter sets. The standards want those
// unchanged there, but a feed may restate its shape or colour in them, at which ffmpeg's decoders forget their older pictures.
func (u Unit) AsContinuation() Unit {
	const h264SPS, hevcVPS, hevcSPS = 7, 32, 33
	if _, starts := u.PreferredTransfer(); starts || !u.Key {
		return u
	}
	pieces := bytes.Split(u.Data, startCode)
	kept := slices.DeleteFunc(pieces[1:], func(nal []byte) bool {
		return len(nal) > 0 && (u.Stream.IsH264() && nal[0]&31 == h264SPS || u.Stream.IsHEVC() && (nal[0]>>1 == hevcVPS || nal[0]>>1 == hevcSPS))
	})
	u.Data = bytes.Join(pieces[:1+len(kept)], startCode)
	return u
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

func hevcVideoFormat(d hevc.Description) VideoFormat {
	// Some encoders flag whole frames as fields, or state a pixel that makes up for the missing rows.
	// Only a true field is wider than any programme.
	const widestProgramme = 2.4
	l := videoFormatOf(d.Width, d.Height, uint32(d.Chroma), uint32(d.Depth-8))
	l.Pixel, l.FullRange = pixelOf(uint8(d.Aspect), uint16(d.PixelWidth), uint16(d.PixelHeight)), d.FullRange
	if d.HasColour {
		l.Primaries, l.Transfer, l.Matrix = d.Primaries, d.Transfer, d.Matrix
	}
	l.Halved = d.Fields && cmp.Or(l.Pixel, 1)*float64(l.Width) > widestProgramme*float64(l.Height)
	return l
}

// mpeg2VideoFormat reads a sequence header, and the picture's extensions to it.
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
