package mpegts

import (
	"bytes"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/hevc"
)

// Form is what a keyframe's headers say of the pictures from there on.
type Form struct {
	VideoFormat
	Frame  time.Duration // how long one lasts, or 0 if that is not stated
	Fields bool          // they may be interlaced

	fieldFlagAfter int // in H.264 that may code fields singly, the bits between a slice's parameter set and that flag
	numbering      numbering
	reordered      int // the most frames that are decoded before one and shown after it, or 0 if that is not stated
}

// UnknownForm is that of pictures whose headers have not been read. It states nothing.
var UnknownForm = Form{VideoFormat: videoFormatOf(0, 0, 0, 0)}

var mpeg2Rates = [16]float64{1: 24 / 1.001, 24, 25, 30 / 1.001, 30, 50, 60 / 1.001, 60}

// Form reads a keyframe's sequence header or parameter set, if it has one that can be read.
func (u Unit) Form() (Form, bool) {
	if !u.Key {
		return Form{}, false
	}
	for piece := range bytes.SplitSeq(u.Data, startCode) {
		switch {
		case len(piece) < 5:
		case u.Stream.IsH264() && piece[0]&31 == 7:
			if sps, ok := cmaf.ReadSPS(piece); ok {
				return h264Form(sps), true
			}
		case u.Stream.IsHEVC() && piece[0]>>1 == 33:
			if d, ok := hevc.Describe(piece); ok {
				return hevcForm(d), true
			}
		case u.Stream.IsH264(), u.Stream.IsHEVC():
		case piece[0] == 0xb3:
			return mpeg2Form(piece, u.Data), true
		}
	}
	return Form{}, false
}

func h264Form(s h264.SPS) Form {
	f := formOf(h264VideoFormat(s), s.FPS(), !s.FrameMbsOnlyFlag || s.VUI != nil && s.VUI.PicStructPresentFlag)
	if !s.FrameMbsOnlyFlag {
		f.fieldFlagAfter = int(s.Log2MaxFrameNumMinus4) + 4
	}
	f.numbering = h264Numbering(s)
	if s.VUI != nil && s.VUI.BitstreamRestriction != nil {
		f.reordered = int(s.VUI.BitstreamRestriction.MaxNumReorderFrames)
	}
	return f
}

func hevcForm(d hevc.Description) Form {
	f := formOf(hevcVideoFormat(d), d.Rate, d.TellsStructure)
	f.numbering, f.reordered = numbering{order: Order{Bits: d.OrderBits, Stride: 1}, structure: f.Fields}, d.Reordered
	return f
}

// mpeg2Form reads a sequence header, and the picture's extension to it, which MPEG-1 lacks.
func mpeg2Form(header, picture []byte) Form {
	rate, fields, lowDelay := mpeg2Rates[header[4]&15], false, false
	if _, e, _ := bytes.Cut(picture, []byte{0, 0, 1, 0xb5}); len(e) >= 6 && e[0]>>4 == 1 {
		rate, fields = rate*float64(e[5]>>5&3+1)/float64(e[5]&31+1), e[1]&8 == 0
		lowDelay = e[5]&0x80 != 0
	}
	f := formOf(mpeg2VideoFormat(header, picture), rate, fields)
	f.numbering.order = Order{Bits: 10, Stride: 1, Strict: true}
	if !lowDelay {
		f.reordered = 1
	}
	return f
}

// formOf passes over a rate that no feed has, since some encoders state their clock's there.
func formOf(videoFormat VideoFormat, rate float64, fields bool) Form {
	f := Form{VideoFormat: videoFormat, Fields: fields}
	if 1 <= rate && rate <= 120 {
		f.Frame = time.Duration(float64(time.Second) / rate)
	}
	return f
}
