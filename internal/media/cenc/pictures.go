package cenc

import (
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/Eyevinn/mp4ff/mp4"

	"lockstep/internal/media/cmaf"
)

// assumedHeader is how many bytes stay clear of a slice whose header cannot be read. Stores do not decode
// pictures, so a damaged one can be published. It must be encrypted all the same, and must not cost its segment.
const assumedHeader = 32

// pictures finds what to encrypt in samples of video, which it takes in decode order: the data of each slice, after
// its header. Parameter sets and SEI, and so captions, stay clear.
type pictures struct {
	codec      codec
	lengthSize int // the bytes before each NAL unit
}

// codec reads NAL units, and keeps the parameter sets that it meets.
type codec interface {
	// clearBytes returns how many of a unit's bytes stay clear. The unit is not empty.
	clearBytes(unit []byte) int
}

func newPictures(init cmaf.Init) pictures {
	sets, lengthSize := cmaf.ParameterSets(init)
	p := pictures{avcCodec{map[uint32]*avc.SPS{}, map[uint32]*avc.PPS{}}, lengthSize}
	if init.Family() == "HEVC" {
		p.codec = hevcCodec{map[uint32]*hevc.SPS{}, map[uint32]*hevc.PPS{}}
	}
	for _, unit := range sets {
		if len(unit) > 0 {
			p.codec.clearBytes(unit)
		}
	}
	return p
}

// divide returns runs that cover a sample exactly.
func (p pictures) divide(sample []byte) (runs subsamples) {
	clear := 0 // since the last run
	for len(sample) > 0 {
		size, header := p.firstUnit(sample)
		clear += header
		if header < size {
			runs = mp4.AppendProtectRange(runs, uint32(clear), uint32(size-header))
			clear = 0
		}
		sample = sample[size:]
	}
	if clear > 0 {
		runs = mp4.AppendProtectRange(runs, uint32(clear), 0)
	}
	return runs
}

// firstUnit returns the size of the NAL unit that b starts with, and how much of it stays clear. Both count its length field.
func (p pictures) firstUnit(b []byte) (size, clear int) {
	for _, digit := range b[:min(len(b), p.lengthSize)] {
		size = size<<8 | int(digit)
	}
	size += p.lengthSize
	switch {
	case size > len(b):
		return len(b), min(len(b), assumedHeader)
	case size == p.lengthSize:
		return size, size
	}
	return size, min(size, p.lengthSize+p.codec.clearBytes(b[p.lengthSize:size]))
}

type avcCodec struct {
	sequences map[uint32]*avc.SPS
	pictures  map[uint32]*avc.PPS
}

func (c avcCodec) clearBytes(unit []byte) int {
	switch kind := avc.GetNaluType(unit[0]); {
	case avc.IsVideoNaluType(kind):
		size, err := avc.SliceHeaderSize(unit, c.sequences, c.pictures)
		if err != nil {
			return assumedHeader
		}
		return size
	case kind == avc.NALU_SPS:
		set, err := avc.ParseSPSNALUnit(unit, false)
		if err == nil {
			c.sequences[set.ParameterID] = set
		}
	case kind == avc.NALU_PPS:
		set, err := avc.ParsePPSNALUnit(unit, c.sequences)
		if err == nil {
			c.pictures[set.PicParameterSetID] = set
		}
	}
	return len(unit)
}

type hevcCodec struct {
	sequences map[uint32]*hevc.SPS
	pictures  map[uint32]*hevc.PPS
}

func (c hevcCodec) clearBytes(unit []byte) int {
	switch kind := hevc.GetNaluType(unit[0]); {
	case hevc.IsVideoNaluType(kind):
		header, err := hevc.ParseSliceHeader(unit, c.sequences, c.pictures)
		if err != nil {
			return assumedHeader
		}
		return int(header.Size)
	case kind == hevc.NALU_SPS:
		set, err := hevc.ParseSPSNALUnit(unit)
		if err == nil {
			c.sequences[uint32(set.SpsID)] = set
		}
	case kind == hevc.NALU_PPS:
		set, err := hevc.ParsePPSNALUnit(unit, c.sequences)
		if err == nil {
			c.pictures[set.PicParameterSetID] = set
		}
	}
	return len(unit)
}
