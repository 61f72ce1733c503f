// Package h264 writes the simplest H.264: Constrained Baseline, in which a picture is flat grey unless
// the caller codes some of its blocks.
package h264

import (
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/nal"
	"lockstep/internal/media/timeline"
)

// NAL unit headers: importance and type.
const (
	nalSlice = 0x41
	nalIDR   = 0x65
	nalSPS   = 0x67
	nalPPS   = 0x68
)

// flatBlock is a whole macroblock of an I slice: Intra16x16, DC prediction, no residual.
const flatBlock = 0x27

// levels lists H.264 levels with their limits on macroblocks a second and a frame.
var levels = []struct{ level, blockRate, blocks int64 }{
	{13, 11880, 396}, {21, 19800, 792}, {30, 40500, 1620}, {31, 108000, 3600},
	{32, 216000, 5120}, {40, 245760, 8192}, {42, 522240, 8704},
	{51, 983040, 36864}, {52, 2073600, 36864}, {62, 16711680, 139264},
}

// Format is a track's pictures, and the ids of its parameter sets.
type Format struct {
	Width, Height         int
	Rate                  timeline.Ratio
	SequenceID, PictureID int
	FirstIDR              int // added to idr_pic_id, for a keyframe inside a slot
}

// Columns returns the macroblocks in a row.
func (f Format) Columns() int { return max(1, (f.Width+15)/16) }

// Blocks returns the macroblocks in a frame.
func (f Format) Blocks() int { return f.Columns() * max(1, (f.Height+15)/16) }

// Init returns the init segment.
func (f Format) Init(timescale int64) []byte {
	return cmaf.AVC{Timescale: timescale, Width: f.Width, Height: f.Height, SPS: f.SPS(), PPS: f.PPS()}.Init()
}

// level ignores the bitrate, so that a change of it keeps the init segment.
func (f Format) level() int64 {
	blocks, rate := int64(f.Blocks()), f.Rate
	for _, l := range levels {
		if blocks <= l.blocks && blocks*rate.Num <= l.blockRate*rate.Den {
			return l.level
		}
	}
	return levels[len(levels)-1].level
}

// SPS returns the sequence parameter set.
func (f Format) SPS() []byte {
	columns, rows := f.Columns(), f.Blocks()/f.Columns()
	n := nal.Begin(nil, nalSPS)
	n.Bytes([]byte{66, 0xc0, byte(f.level())})
	n.Golomb(f.SequenceID, 4, 2, 1) // id, 8-bit frame_num, picture order type 2, one reference frame
	n.Bits(0, 1)                    // no gaps in frame_num
	n.Golomb(columns-1, rows-1)
	n.Bits(0b111, 3) // frames only, direct 8×8 inference, cropped
	n.Golomb(0, (16*columns-f.Width)/2, 0, (16*rows-f.Height)/2)

	n.Bits(0b11, 2)   // a VUI follows, with an aspect ratio
	n.Bits(1, 8)      // square pixels
	n.Bits(0b0001, 4) // timing follows
	n.Bits(uint64(f.Rate.Den), 32)
	n.Bits(uint64(2*f.Rate.Num), 32)
	n.Bits(0b100011, 6)          // fixed rate; no HRD or picture structure; restrictions follow
	n.Golomb(0, 0, 15, 15, 0, 1) // no reordering, one buffered frame
	return n.End()[nal.LengthSize:]
}

// PPS returns the picture parameter set.
func (f Format) PPS() []byte {
	n := nal.Begin(nil, nalPPS)
	n.Golomb(f.PictureID, f.SequenceID) // its id, and that of its SPS
	n.Bits(0, 2)                        // CAVLC, no field order
	n.Golomb(0, 0, 0)                   // one slice group, one reference in each list
	n.Bits(0, 3)                        // no weighted prediction
	n.Golomb(49, 0, 0)                  // signed codes: QP 26+25, and no offsets
	n.Bits(0b100, 3)                    // slices control deblocking
	return n.End()[nal.LengthSize:]
}

// BeginSlice starts a slice of the frame at a position in a group of pictures. Position 0 is an IDR frame.
func (f Format) BeginSlice(dst []byte, slot timeline.Slot, position, firstBlock int) nal.Writer {
	const allP, allI = 5, 7
	var n nal.Writer
	if position == 0 {
		n = nal.Begin(dst, nalIDR)
		n.Golomb(firstBlock, allI, f.PictureID)
		n.Bits(0, 8)
		n.Golomb(f.FirstIDR + int(slot&1)) // idr_pic_id, which neighbours may not share
		n.Bits(0, 2)                       // default reference marking
	} else {
		n = nal.Begin(dst, nalSlice)
		n.Golomb(firstBlock, allP, f.PictureID)
		n.Bits(uint64(position&0xff), 8)
		n.Bits(0, 3) // default reference count, order and marking
	}
	n.Golomb(0, 1) // the PPS's QP, no deblocking
	return n
}

// AppendGrey appends the slice of an IDR frame that is flat grey from a macroblock on.
func (f Format) AppendGrey(dst []byte, slot timeline.Slot, firstBlock int) []byte {
	n := f.BeginSlice(dst, slot, 0, firstBlock)
	n.Repeat(flatBlock, f.Blocks()-firstBlock)
	return n.End()
}
