package picture

import (
	"lockstep/internal/cmaf"
	"lockstep/internal/config"
)

// BarCodeBlocks is how many 16×16 blocks of the top row show the frame's number: a dark guard, the
// number's low 24 bits with the high bit first, and a grey guard. A dark block (luma 72) is 0 and a
// light one (184) is 1. A narrower picture shows fewer bits.
const BarCodeBlocks = 26

// NAL unit headers: importance and type.
const (
	nalSlice  = 0x41
	nalIDR    = 0x65
	nalSEI    = 0x06
	nalSPS    = 0x67
	nalPPS    = 0x68
	nalFiller = 0x0c
)

const (
	// flatBlock is a whole macroblock of an I slice: Intra16x16, DC prediction, no residual.
	flatBlock = 0x27

	smallestFiller = nalLengthSize + 2
	markUUID       = "Lockstep frame 1"
)

// levels lists H.264 levels with their limits on macroblocks a second and a frame.
var levels = []struct{ level, blockRate, blocks int64 }{
	{13, 11880, 396}, {21, 19800, 792}, {30, 40500, 1620}, {31, 108000, 3600},
	{32, 216000, 5120}, {40, 245760, 8192}, {42, 522240, 8704},
	{51, 983040, 36864}, {52, 2073600, 36864}, {62, 16711680, 139264},
}

// h264 makes Constrained Baseline video: a bar code on flat grey, with an IDR frame at the start of
// each slot. No frame's bytes depend on another's.
type h264 struct {
	track           config.Track
	columns, blocks int // macroblocks in a row and in a frame
}

func newH264(t config.Track) *h264 {
	columns := max(1, (t.Width+15)/16)
	return &h264{track: t, columns: columns, blocks: columns * max(1, (t.Height+15)/16)}
}

func (h *h264) init() []byte {
	t := h.track
	return cmaf.AVC{Timescale: t.Grid.Timescale, Width: t.Width, Height: t.Height, SPS: h.sps(), PPS: pps()}.Init()
}

// level ignores the bitrate, which may change while the init segment may not.
func (h *h264) level() int64 {
	blocks, rate := int64(h.blocks), h.track.Grid.Rate
	for _, l := range levels {
		if blocks <= l.blocks && blocks*rate.Num <= l.blockRate*rate.Den {
			return l.level
		}
	}
	return levels[len(levels)-1].level
}

func (h *h264) sps() []byte {
	t, rows := h.track, h.blocks/h.columns
	n := beginNAL(nil, nalSPS)
	n.bytes([]byte{66, 0xc0, byte(h.level())})
	n.golomb(0, 4, 2, 1) // id, 8-bit frame_num, picture order type 2, one reference frame
	n.bits(0, 1)         // no gaps in frame_num
	n.golomb(h.columns-1, rows-1)
	n.bits(0b111, 3) // frames only, direct 8×8 inference, cropped
	n.golomb(0, (16*h.columns-t.Width)/2, 0, (16*rows-t.Height)/2)

	n.bits(0b11, 2)   // a VUI follows, with an aspect ratio
	n.bits(1, 8)      // square pixels
	n.bits(0b0001, 4) // timing follows
	n.bits(uint64(t.Grid.Rate.Den), 32)
	n.bits(uint64(2*t.Grid.Rate.Num), 32)
	n.bits(0b100011, 6)          // fixed rate; no HRD or picture structure; restrictions follow
	n.golomb(0, 0, 15, 15, 0, 1) // no reordering, one buffered frame
	return n.end()[nalLengthSize:]
}

func pps() []byte {
	n := beginNAL(nil, nalPPS)
	n.golomb(0, 0)     // ids
	n.bits(0, 2)       // CAVLC, no field order
	n.golomb(0, 0, 0)  // one slice group, one reference in each list
	n.bits(0, 3)       // no weighted prediction
	n.golomb(49, 0, 0) // signed codes: QP 26+25, and no offsets
	n.bits(0b100, 3)   // slices control deblocking
	return n.end()[nalLengthSize:]
}

func (h *h264) keyframeExtra() int { return h.blocks }

func (h *h264) appendSample(dst []byte, s sample) []byte {
	paddingEnd := len(dst) + s.padTo
	bars := 0
	if !s.slate {
		dst = appendSEI(dst, s.mark)
		if h.columns > 2 {
			bars = min(h.columns, BarCodeBlocks)
		}
	}
	if s.position == 0 {
		dst = h.appendIDR(dst, s, bars)
		paddingEnd += h.keyframeExtra()
	} else {
		dst = h.appendP(dst, s, bars)
	}
	if room := paddingEnd - len(dst) - smallestFiller; room >= 0 && !s.slate {
		n := beginNAL(dst, nalFiller)
		n.repeat(0xff, room)
		dst = n.end()
	}
	return dst
}

func appendSEI(dst []byte, m Mark) []byte {
	const unregisteredUserData = 5
	n := beginNAL(dst, nalSEI)
	n.out = append(append(n.out, unregisteredUserData, byte(len(markUUID)+markSize)), markUUID...)
	n.out = m.append(n.out)
	return n.end()
}

// appendIDR puts the grey in a slice of its own, so that it is not predicted from the bar code.
func (h *h264) appendIDR(dst []byte, s sample, bars int) []byte {
	if bars > 0 {
		n := beginSlice(dst, s, 0)
		writeBarCode(&n, s, bars)
		dst = n.end()
	}
	if bars < h.blocks {
		n := beginSlice(dst, s, bars)
		n.repeat(flatBlock, h.blocks-bars)
		dst = n.end()
	}
	return dst
}

func (h *h264) appendP(dst []byte, s sample, bars int) []byte {
	n := beginSlice(dst, s, 0)
	writeBarCode(&n, s, bars)
	if bars < h.blocks {
		n.golomb(h.blocks - bars) // skipped
	}
	return n.end()
}

func beginSlice(dst []byte, s sample, firstBlock int) nal {
	const allP, allI = 5, 7
	var n nal
	if s.position == 0 {
		n = beginNAL(dst, nalIDR)
		n.golomb(firstBlock, allI, 0)
		n.bits(0, 8)
		n.golomb(int(s.slot & 1)) // idr_pic_id, which neighbours may not share
		n.bits(0, 2)              // default reference marking
	} else {
		n = beginNAL(dst, nalSlice)
		n.golomb(firstBlock, allP, 0)
		n.bits(uint64(s.position&0xff), 8)
		n.bits(0, 3) // default reference count, order and marking
	}
	n.golomb(0, 1) // the PPS's QP, no deblocking
	return n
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

func writeBarCode(n *nal, s sample, bars int) {
	if bars == 0 {
		return
	}
	codes, left := &blockCodes[min(s.position, 1)], int64(grey)
	number := s.mark.Frame & (1<<(bars-2) - 1) // the 0 before it is the dark guard
	for bit := bars - 2; bit >= 0; bit-- {
		shade := number >> bit & 1
		code := codes[left][shade]
		n.bits(code.bits, code.count)
		left = shade
	}
	n.bits(codes[left][grey].bits, codes[left][grey].count)
}
