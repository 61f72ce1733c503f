package slate

import (
	"encoding/binary"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/nal"
	"lockstep/internal/media/timeline"
)

// HEVC's NAL unit types, and the highest id of each kind of parameter set (ITU-T H.265, 7.4).
const (
	hevcIDR, hevcVPS, hevcSPS, hevcPPS = 20, 32, 33, 34
	lastVPS, lastSPS, lastPPS          = 15, 15, 63

	hevcBlock = 32 // the one size of coding and transform blocks, so nothing is ever split
)

// hevcLevels lists levels, times 30, with their limits on samples a second and a picture.
var hevcLevels = []struct{ level, sampleRate, samples int64 }{
	{90, 16588800, 552960}, {93, 33177600, 983040}, {120, 66846720, 2228224}, {123, 133693440, 2228224},
	{153, 534773760, 8912896}, {156, 1069547520, 8912896}, {186, 4278190080, 35651584},
}

// hevc makes Main or Main 10 pictures. Each is an IDR frame in which every block is predicted from
// nothing, which gives grey, at about a bit a block.
type hevc struct {
	width, height int
	rate          timeline.Ratio
	tenBits       bool
}

// extraBits returns how many a sample has beyond 8.
func (h hevc) extraBits() byte {
	if h.tenBits {
		return 2
	}
	return 0
}

func blocksIn(samples int) int { return (samples + hevcBlock - 1) / hevcBlock }

// profile returns profile_tier_level, which the hvcC box repeats.
func (h hevc) profile() []byte {
	samples, level := int64(blocksIn(h.width)*blocksIn(h.height)*hevcBlock*hevcBlock), hevcLevels[len(hevcLevels)-1].level
	for _, l := range slices.Backward(hevcLevels) {
		if samples <= l.samples && samples*h.rate.Num <= l.sampleRate*h.rate.Den {
			level = l.level
		}
	}
	profile := []byte{1, 0x60} // Main, and the profiles that decode it
	if h.tenBits {
		profile = []byte{2, 0x20}
	}
	return append(profile, 0, 0, 0, 0x90, 0, 0, 0, 0, 0, byte(level)) // progressive frames
}

func beginHEVC(kind byte) nal.Writer {
	n := nal.Begin(nil, kind<<1)
	n.Bits(1, 8) // the base layer
	return n
}

// parameterSets returns the VPS, SPS and PPS.
func (h hevc) parameterSets() [][]byte {
	vps := beginHEVC(hevcVPS)
	vps.Bits(lastVPS<<28|0x0c01ffff, 32) // one layer, one sub-layer
	vps.Bytes(h.profile())
	vps.Bits(0b1111, 4)      // one buffered picture, no reordering
	vps.Bits(0b000000100, 9) // one layer set; no timing or extension

	width, height := hevcBlock*blocksIn(h.width), hevcBlock*blocksIn(h.height)
	sps, extra := beginHEVC(hevcSPS), int(h.extraBits())
	sps.Bits(lastSPS<<4|1, 8)
	sps.Bytes(h.profile())
	sps.Golomb(lastSPS, 1, width, height) // 4:2:0
	sps.Bits(1, 1)                        // cropped
	sps.Golomb(0, (width-h.width)/2, 0, (height-h.height)/2)
	sps.Golomb(extra, extra, 0)  // 4 bits of picture order
	sps.Bits(0b1111, 4)          // as in the VPS
	sps.Golomb(2, 0, 0, 3, 0, 0) // coding blocks of 32; transforms of 4 to 32, not split
	sps.Bits(0b0000100000, 10)   // no optional tool, reference picture set, VUI or extension

	pps := beginHEVC(hevcPPS)
	pps.Golomb(lastPPS, lastSPS)
	pps.Bits(0b0000000_111_000_11, 15) // QP 26, with no offsets
	pps.Bits(0b0000000000_1_00, 13)    // no optional tool

	return [][]byte{vps.End()[nal.LengthSize:], sps.End()[nal.LengthSize:], pps.End()[nal.LengthSize:]}
}

func (h hevc) init(timescale int64) []byte {
	// 4:2:0, the depths, one sub-layer, 4-byte lengths, and three arrays (ISO/IEC 14496-15, 8.3.3.1).
	config := slices.Concat([]byte{1}, h.profile(), []byte{0xf0, 0, 0xfc, 0xfd, 0xf8 | h.extraBits(), 0xf8 | h.extraBits(), 0, 0, 0x0f, 3})
	for _, unit := range h.parameterSets() {
		config = append(binary.BigEndian.AppendUint16(append(config, 0x80|unit[0]>>1, 0, 1), uint16(len(unit))), unit...)
	}
	return cmaf.HEVC{Timescale: timescale, Width: h.width, Height: h.height, Config: config}.Init()
}

// grey returns one picture.
func (h hevc) grey() []byte {
	n := beginHEVC(hevcIDR)
	n.Bits(0b10, 2)         // the picture's first slice; earlier pictures are still shown
	n.Golomb(lastPPS, 2, 0) // an I slice at the PPS's QP, which makes 19 bits
	n.Bits(0b10000, 5)      // up to the byte's end

	// The contexts as they start at QP 26 (9.3.2.2).
	wholeBlock, likelyMode, chromaMode, chromaResidual, lumaResidual := context{0, 1}, context{0, 1}, context{8, 0}, context{0, 0}, context{15, 1}
	c := newCABAC(&n)
	for left := blocksIn(h.width) * blocksIn(h.height); left > 0; left-- {
		c.decide(&wholeBlock, 1)
		c.decide(&likelyMode, 1)
		c.bypassZero() // the first of the likely modes
		c.decide(&chromaMode, 0)
		c.decide(&chromaResidual, 0)
		c.decide(&chromaResidual, 0)
		c.decide(&lumaResidual, 0)
		c.endOfSlice(left == 1)
	}
	return n.End()
}
