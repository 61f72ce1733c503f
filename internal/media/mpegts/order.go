package mpegts

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"lockstep/internal/media/bitstream"
)

// Order is a picture's own number, which unlike its timestamp may show that others were coded between it and the last.
type Order struct {
	Count  int
	Bits   int  // after which Count wraps
	Stride int  // by how much it usually rises for each frame
	Strict bool // the standard lets it rise by no more
}

// numbering is where a sequence's pictures have their Order.
type numbering struct {
	order       Order // with no Count, and zero if it is not read
	after       int   // the bits before the count that are alike in all slices
	structure   bool  // pictures say for how long they are shown
	structureAt int   // after so many bits of their timing
}

func h264Numbering(s h264.SPS) (n numbering) {
	frameBits := int(s.Log2MaxFrameNumMinus4) + 4
	switch {
	case s.SeparateColourPlaneFlag:
	case s.PicOrderCntType == 0:
		n.order, n.after = Order{Bits: int(s.Log2MaxPicOrderCntLsbMinus4) + 4, Stride: 2}, frameBits
	case s.PicOrderCntType == 2 && s.FrameMbsOnlyFlag: // pictures are shown as they are coded
		n.order = Order{Bits: frameBits, Stride: 1, Strict: !s.GapsInFrameNumValueAllowedFlag}
	}
	if n.structure = s.VUI != nil && s.VUI.PicStructPresentFlag; n.structure {
		if hrd := cmp.Or(s.VUI.NalHRD, s.VUI.VclHRD); hrd != nil {
			n.structureAt = int(hrd.CpbRemovalDelayLengthMinus1) + int(hrd.DpbOutputDelayLengthMinus1) + 2
		}
	}
	return n
}

// Order reads that of a unit's first picture. It is zero for a keyframe, where the count may start again, for H.264 that
// may code fields, and for a picture that may be shown for longer than a frame, since some encoders count that time.
func (f Form) Order(u Unit) Order {
	if u.Key || f.fieldFlagAfter != 0 {
		return Order{}
	}
	for p := range f.Pictures(u) {
		isMPEG2 := !u.Stream.IsH264() && !u.Stream.IsHEVC() // whose two fields have one number, and may have two timestamps
		if isMPEG2 && f.CountFields(u)%2 == 0 || !isMPEG2 && p.isFrame {
			return p.Order
		}
		break
	}
	return Order{}
}

// Picture is what the headers of a frame or a field say of when it is shown.
type Picture struct {
	Order   Order // zero if it cannot be read
	Fields  int
	Repeats int // for so many fields more

	isFrame bool // nothing says, or could have said, that it is shown otherwise than once as a frame
}

// repeatsOf has the fields that each pic_struct of H.264 and HEVC adds to a frame.
var repeatsOf = [16]int{5: 1, 6: 1, 7: 2, 8: 4}

// Pictures yields those that start in a unit.
func (f Form) Pictures(u Unit) iter.Seq[Picture] {
	const sei, hevcSEI = 6, 39
	avc, hevc := u.Stream.IsH264(), u.Stream.IsHEVC()
	return func(yield func(Picture) bool) {
		blank := Picture{isFrame: !f.numbering.structure}
		p := blank
		_, data, _ := bytes.Cut(u.Data, startCode)
		for piece := range bytes.SplitSeq(data, startCode) {
			switch fields := f.fieldsOf(u.Stream, piece); {
			case len(piece) < 4:
			case avc && piece[0]&31 == sei:
				f.numbering.readTiming(piece[1:], &p)
			case hevc && piece[0]>>1 == hevcSEI:
				f.numbering.readTiming(piece[2:], &p)
			case fields > 0:
				p.Order, p.Fields = f.orderOf(u.Stream, piece, fields), fields
			case avc || hevc || p.Fields == 0:
			case isMPEG2Extension(piece):
				p.Fields, p.Repeats = 2+fields, f.mpeg2Repeats(piece)
			}
			// In MPEG-2 the picture's header comes before its extension, and slices end the two.
			if p.Fields > 0 && (avc || hevc || len(piece) > 0 && piece[0] == 1) {
				if !yield(p) {
					return
				}
				p = blank
			}
		}
		if p.Fields > 0 {
			yield(p)
		}
	}
}

// orderOf takes the piece with which a picture of so many fields starts.
func (f Form) orderOf(s *Stream, piece []byte, fields int) Order {
	const slice, lastHEVCSlice = 1, 9
	n := f.numbering
	var h bitstream.Reader
	switch {
	case n.order.Bits < 4 || n.order.Bits > 16 || n.after > 16, s.IsH264() && piece[0]&31 != slice, s.IsHEVC() && piece[0]>>1 > lastHEVCSlice:
		return Order{}
	case s.IsH264():
		if h = h264Header(piece); f.fieldFlagAfter != 0 {
			n.after += 3 - fields // the flag of a field, and then which it is
		}
	case s.IsHEVC():
		// A parameter set that adds bits here spoils the count, which then bears nothing out.
		h = headerOf(piece[2:min(len(piece), headerBytes)])
		h.Int(1)
		h.SkipCodes(2) // its parameter set and its type
	default:
		h = bitstream.New(piece[1:])
	}
	h.Skip(n.after)
	if n.order.Count = h.Int(n.order.Bits); h.Failed() {
		return Order{}
	}
	return n.order
}

// readTiming takes from some SEI messages how the next picture is shown.
func (n numbering) readTiming(messages []byte, next *Picture) {
	const timing = 1
	if !n.structure {
		return
	}
	h, found := seiMessage(messages, timing)
	h.Skip(n.structureAt)
	if structure := h.Int(4); found && !h.Failed() {
		next.isFrame, next.Repeats = structure == 0, repeatsOf[structure&15]
	}
}

// mpeg2Repeats reads a picture's extension. A progressive sequence repeats whole frames.
func (f Form) mpeg2Repeats(extension []byte) int {
	const topFieldFirst, repeatFirstField = 0x80, 2
	switch {
	case len(extension) < 5 || extension[4]&repeatFirstField == 0:
		return 0
	case f.Fields:
		return 1
	case extension[4]&topFieldFirst == 0:
		return 2
	}
	return 4
}
