package mpegts

import (
	"bytes"
	"cmp"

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

// h264Numbering leaves out a sequence that may code fields.
func h264Numbering(s h264.SPS) (n numbering) {
	frameBits := int(s.Log2MaxFrameNumMinus4) + 4
	switch {
	case !s.FrameMbsOnlyFlag || s.SeparateColourPlaneFlag:
	case s.PicOrderCntType == 0:
		n.order, n.after = Order{Bits: int(s.Log2MaxPicOrderCntLsbMinus4) + 4, Stride: 2}, frameBits
	case s.PicOrderCntType == 2: // pictures are shown as they are coded
		n.order = Order{Bits: frameBits, Stride: 1, Strict: !s.GapsInFrameNumValueAllowedFlag}
	}
	if n.structure = s.VUI != nil && s.VUI.PicStructPresentFlag; n.structure {
		if hrd := cmp.Or(s.VUI.NalHRD, s.VUI.VclHRD); hrd != nil {
			n.structureAt = int(hrd.CpbRemovalDelayLengthMinus1) + int(hrd.DpbOutputDelayLengthMinus1) + 2
		}
	}
	return n
}

// Order reads that of a unit's first picture. It is zero for a keyframe, where the count may start again, and
// for a picture that may be shown for longer than a frame, since some encoders count that time.
func (f Form) Order(u Unit) Order {
	n := f.numbering
	if u.Key || n.order.Bits < 4 || n.order.Bits > 16 || n.after > 16 {
		return Order{}
	}
	const slice, sei, lastHEVCSlice, hevcSEI = 1, 6, 9, 39
	single := !n.structure
	_, data, _ := bytes.Cut(u.Data, startCode)
	for piece := range bytes.SplitSeq(data, startCode) {
		var h bitstream.Reader
		switch avc, hevc := u.Stream.IsH264(), u.Stream.IsHEVC(); {
		case len(piece) < 4:
			continue
		case avc && piece[0]&31 == sei:
			single = single || n.saysOneFrame(piece[1:])
			continue
		case hevc && piece[0]>>1 == hevcSEI:
			single = single || n.saysOneFrame(piece[2:])
			continue
		case avc && piece[0]&31 == slice:
			h = h264Header(piece)
		case hevc && piece[0]>>1 <= lastHEVCSlice:
			// A parameter set that adds bits here spoils the count, which then bears nothing out.
			h = headerOf(piece[2:min(len(piece), headerBytes)])
			h.Int(1)
			h.SkipCodes(2) // its parameter set and its type
		case !avc && !hevc && piece[0] == 0:
			h = bitstream.New(piece[1:])
			single = f.CountFields(u)%2 == 0 // a frame's two fields have one number, and may have two timestamps
		default:
			continue
		}
		h.Skip(n.after)
		if n.order.Count = h.Int(n.order.Bits); single && !h.Failed() {
			return n.order
		}
		break
	}
	return Order{}
}

// saysOneFrame reports whether some SEI messages have a picture's timing, by which it is shown once as a frame.
func (n numbering) saysOneFrame(messages []byte) bool {
	const timing = 1
	h, found := seiMessage(messages, timing)
	h.Skip(n.structureAt)
	return found && h.Int(4) == 0 && !h.Failed()
}
