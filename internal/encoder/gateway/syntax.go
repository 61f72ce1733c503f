package gateway

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"lockstep/internal/media/bitstream"
)

// role is what a NAL unit is to a framer. Sets are in the order in which a decoder needs them.
type role uint8

const (
	otherUnit role = iota
	delimiterUnit
	messageUnit
	videoSetUnit
	sequenceSetUnit
	pictureSetUnit
	sliceUnit
	keySliceUnit
)

// syntax is the little that a framer reads of H.264 or HEVC. No unit is empty.
type syntax struct {
	delimiter  []byte // MPEG-TS wants one before each picture, and FLV has none
	headerSize int
	role       func(unit []byte) role
	// readIDs returns a set's own id, and that of the set which a picture set or a slice uses.
	readIDs func(role, *bitstream.Reader) (own, uses int)
}

// mostID is above that of any set.
const mostID = 255

var h264Syntax = syntax{
	delimiter: []byte{0, 0, 0, 1, 9, 0xf0}, headerSize: 1,
	role: func(unit []byte) role {
		return [32]role{1: sliceUnit, 5: keySliceUnit, 6: messageUnit, 7: sequenceSetUnit, 8: pictureSetUnit, 9: delimiterUnit}[unit[0]&31]
	},
	readIDs: func(of role, r *bitstream.Reader) (own, uses int) {
		switch of {
		case sequenceSetUnit:
			r.Skip(24) // its profile and level
			return r.UpTo(mostID), 0
		case pictureSetUnit:
			return r.UpTo(mostID), r.UpTo(mostID)
		default:
			r.SkipCodes(2) // its first macroblock and its type
			return 0, r.UpTo(mostID)
		}
	},
}

var hevcSyntax = syntax{
	delimiter: []byte{0, 0, 0, 1, 0x46, 1, 0x50}, headerSize: 2,
	role: func(unit []byte) role {
		switch kind := unit[0] >> 1 & 63; {
		case 16 <= kind && kind <= 21:
			return keySliceUnit
		case kind < 32:
			return sliceUnit
		default:
			return [64]role{32: videoSetUnit, 33: sequenceSetUnit, 34: pictureSetUnit, 35: delimiterUnit, 39: messageUnit}[kind]
		}
	},
	readIDs: func(of role, r *bitstream.Reader) (own, uses int) {
		switch of {
		case videoSetUnit:
			return r.Int(4), 0
		case sequenceSetUnit:
			skipToSequenceID(r)
			return r.UpTo(mostID), 0
		case pictureSetUnit:
			return r.UpTo(mostID), r.UpTo(mostID)
		case keySliceUnit:
			r.Skip(1) // whether earlier pictures are shown
		default:
		}
		r.Skip(1) // whether it is its picture's first
		return 0, r.UpTo(mostID)
	},
}

// skipToSequenceID passes over the profiles and levels of HEVC's sequence set.
func skipToSequenceID(r *bitstream.Reader) {
	const profile, level, mostLayers = 88, 8, 8
	r.Skip(4)
	layers, theirs := r.Int(3), 0
	r.Skip(1 + profile + level)
	for range layers {
		theirs += r.Int(1)*profile + r.Int(1)*level
	}
	if layers > 0 {
		r.Skip(2*(mostLayers-layers) + theirs)
	}
}

func (s *syntax) ids(unit []byte) (own, uses int) {
	const enough = 160
	r := bitstream.New(h264.EmulationPreventionRemove(unit[min(s.headerSize, len(unit)):min(enough, len(unit))]))
	return s.readIDs(s.role(unit), &r)
}

// startsPicture reports whether a slice is its picture's first, which is one bit in both codings.
func (s *syntax) startsPicture(slice []byte) bool {
	return len(slice) > s.headerSize && slice[s.headerSize]&0x80 != 0
}
