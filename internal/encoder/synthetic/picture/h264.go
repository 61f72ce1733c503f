package picture

import (
	"lockstep/internal/media/h264"
	"lockstep/internal/media/nal"
	"lockstep/internal/plan/config"
)

// BarCodeBlocks is how many 16×16 blocks of the top row show the frame's number: a dark guard, the
// number's low 24 bits with the high bit first, and a grey guard. A dark block (luma 72) is 0 and a
// light one (184) is 1. A narrower picture shows fewer bits.
const BarCodeBlocks = 26

// NAL unit headers: importance and type.
const (
	nalSEI    = 0x06
	nalFiller = 0x0c
)

const (
	smallestFiller = nal.LengthSize + 2
	markUUID       = "Lockstep frame 1"
)

// video makes Constrained Baseline video: a bar code on flat grey, with an IDR frame at the start of
// each slot and at each splice. No frame's bytes depend on another's.
type video struct {
	repeatsSets     bool // each keyframe has the parameter sets in front of it, as docs/low-latency.md asks of encoders
	track           config.Track
	columns, blocks int // macroblocks in a row and in a frame
	recent          *recentSlices
}

func newH264(t config.Track, repeatsSets bool) *video {
	h := &video{track: t, repeatsSets: repeatsSets}
	h.columns, h.blocks = h.format(0).Columns(), h.format(0).Blocks()
	h.recent = recentOf(h.format(0))
	return h
}

func (h *video) format(tuning uint8) h264.Format {
	return h264.Format{Width: h.track.Width, Height: h.track.Height, Rate: h.track.Grid.Rate, PictureID: int(tuning)}
}

func (h *video) init(tuning uint8) []byte { return h.format(tuning).Init(h.track.Grid.Timescale) }

func (h *video) keyframeExtra() int { return h.blocks }

func (h *video) appendSample(dst []byte, s sample) []byte {
	paddingEnd := len(dst) + s.padTo
	bars := 0
	if f := h.format(s.tuning); h.repeatsSets && s.position == 0 {
		dst = nal.AppendUnits(dst, f.SPS(), f.PPS())
	}
	dst = appendSEI(dst, s.mark)
	if h.columns > 2 {
		bars = min(h.columns, BarCodeBlocks)
	}
	if s.position == 0 {
		dst = h.appendIDR(dst, s, bars)
		paddingEnd += h.keyframeExtra()
	} else {
		dst = h.appendRecentP(dst, s, bars)
	}
	if room := paddingEnd - len(dst) - smallestFiller; room >= 0 {
		n := nal.Begin(dst, nalFiller)
		n.Repeat(0xff, room)
		dst = n.End()
	}
	return dst
}

func appendSEI(dst []byte, m Mark) []byte {
	const unregisteredUserData = 5
	n := nal.Begin(dst, nalSEI)
	n.Aligned(func(out []byte) []byte {
		return m.append(append(append(out, unregisteredUserData, byte(len(markUUID)+markSize)), markUUID...))
	})
	return n.End()
}

// appendIDR puts the grey in a slice of its own, so that it is not predicted from the bar code.
func (h *video) appendIDR(dst []byte, s sample, bars int) []byte {
	f := h.format(s.tuning)
	if s.start > 0 {
		f.FirstIDR = 2 + 2*(s.start&1)
	}
	if bars > 0 {
		n := f.BeginSlice(dst, s.slot, s.position, 0)
		writeBarCode(&n, s, bars)
		dst = n.End()
	}
	if bars < h.blocks {
		dst = f.AppendGrey(dst, s.slot, bars)
	}
	return dst
}

func (h *video) appendP(dst []byte, s sample, bars int) []byte {
	n := h.format(s.tuning).BeginSlice(dst, s.slot, s.position, 0)
	writeBarCode(&n, s, bars)
	if bars < h.blocks {
		n.Golomb(h.blocks - bars) // skipped
	}
	return n.End()
}

// The shades of a block.
const (
	dark = iota
	light
	grey
	shades
)

// blockCodes holds the bits of a block, by its slice (I or P), the shade to its left and its own. DC
// prediction in the top row copies the block to the left, so a block codes only its change of shade.
var blockCodes = func() (codes [2][shades][shades]blockCode) {
	// At QP 51 a DC coefficient of 1 moves a block's luma by 14, so these are 72, 184 and 128.
	coefficients := [shades]int{dark: -4, light: 4}
	// Intra16x16 with DC prediction of luma and chroma, at the same QP. In a P slice it follows a skip run of 0.
	for slice, header := range [2]blockCode{{0b00100_1_1, 7}, {0b1_0001001_1_1, 10}} {
		for left := range shades {
			for shade := range shades {
				code := blockCode{header.bits<<1 | 1, header.count + 1} // no coefficient
				if change := coefficients[shade] - coefficients[left]; change != 0 {
					// The token for one coefficient, its level in unary, and total_zeros of 0.
					levelBits := max(2*change-4, -2*change-3) + 1
					code = blockCode{(header.bits<<6|0b000101)<<(levelBits+1) | 0b11, header.count + 6 + levelBits + 1}
				}
				codes[slice][left][shade] = code
			}
		}
	}
	return codes
}()

type blockCode struct {
	bits  uint64
	count int
}

func writeBarCode(n *nal.Writer, s sample, bars int) {
	if bars == 0 {
		return
	}
	codes, left := &blockCodes[min(s.position, 1)], int64(grey)
	number := s.mark.Frame & (1<<(bars-2) - 1) // the 0 before it is the dark guard
	for bit := bars - 2; bit >= 0; bit-- {
		shade := number >> bit & 1
		code := codes[left][shade]
		n.Bits(code.bits, code.count)
		left = shade
	}
	n.Bits(codes[left][grey].bits, codes[left][grey].count)
}
