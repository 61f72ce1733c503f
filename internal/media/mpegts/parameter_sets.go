package mpegts

import (
	"bytes"
	"slices"
)

// mostParameterSets and largestParameterSet bound what is remembered of a stream.
const mostParameterSets, largestParameterSet = 64, 4096

// parameterSets has those of H.264 or HEVC that are in force, oldest first. Some encoders send them only now and then,
// or at the end of the PES packet before the keyframe's. A decoder that starts at that keyframe needs them all the same.
type parameterSets struct{ units [][]byte }

// nalRole is what a NAL unit is to parameterSets.
type nalRole uint8

const (
	otherNAL    nalRole = iota
	delimiter           // it must stay first in its picture
	sequenceSet         // the sets that follow depend on it
	otherSet
)

func (s *Stream) roleOf(header byte) nalRole {
	switch h264, hevc := header&31, header>>1; {
	case s.IsH264() && h264 == 9, s.IsHEVC() && hevc == 35:
		return delimiter
	case s.IsH264() && h264 == 7, s.IsHEVC() && hevc == 33:
		return sequenceSet
	case s.IsH264() && h264 == 8, s.IsHEVC() && (hevc == 32 || hevc == 34):
		return otherSet
	}
	return otherNAL
}

// complete notes a unit's parameter sets, and returns its bytes. A keyframe that has no sequence parameter set gains those in force, if they can be read.
func (p *parameterSets) complete(u Unit) []byte {
	if !u.Stream.IsH264() && !u.Stream.IsHEVC() {
		return u.Data
	}
	before, opening, described := p.units, 0, false
	for i, nal := range bytes.Split(u.Data, startCode) {
		if i == 0 {
			opening = len(nal)
		}
		if i == 0 || len(nal) == 0 {
			continue
		}
		role := u.Stream.roleOf(nal[0])
		if role == delimiter && i == 1 {
			opening += len(startCode) + len(nal)
		}
		described = described || role == sequenceSet
		if role >= sequenceSet && len(nal) <= largestParameterSet {
			p.add(u.Stream, bytes.TrimRight(nal, "\x00"))
		}
	}
	if !u.Key || described || len(before) == 0 {
		return u.Data
	}
	completed := u
	completed.Data = slices.Concat(u.Data[:opening], startCode, bytes.Join(before, startCode), u.Data[opening:])
	if _, readable := completed.Form(); !readable {
		return u.Data
	}
	return completed.Data
}

// add puts a set last. A new sequence set ends all older ones, but for the video parameter set that HEVC sends just before it.
func (p *parameterSets) add(s *Stream, set []byte) {
	const hevcVPS = 32
	kept := slices.DeleteFunc(slices.Clone(p.units), func(old []byte) bool { return bytes.Equal(old, set) })
	if s.roleOf(set[0]) == sequenceSet {
		kept = slices.DeleteFunc(kept, func(old []byte) bool { return !s.IsHEVC() || old[0]>>1 != hevcVPS })
	}
	p.units = append(kept[max(len(kept)+1-mostParameterSets, 0):], bytes.Clone(set))
}
