package gateway

import (
	"cmp"
	"errors"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/rtmp"
	"lockstep/internal/media/timeline"
)

// mostMessages bounds the bytes of SEI that wait for their picture.
const mostMessages = 64 << 10

var (
	startCode = []byte{0, 0, 0, 1}

	errDamaged = errors.New("its pictures are damaged: the lengths of their NAL units do not add up")
	errNoSets  = errors.New("its pictures have no parameter sets, in a sequence header or with their keyframes")
)

// framer makes MPEG-TS's units of RTMP's pictures, so that a decoder can start at any keyframe.
type framer struct {
	stream     *mpegts.Stream
	syntax     *syntax
	lengthSize int // the bytes before each NAL unit
	sets       parameterSets
	messages   []byte // SEI that came ahead of its picture, with start codes

	shown      timeline.PTS // by the newest picture
	hasOffsets bool         // the sender states decode times, and not only when pictures are shown
	decoding   mpegts.DecodeTimes
}

func newFramer(s *mpegts.Stream) framer {
	f := framer{stream: s, syntax: &h264Syntax, lengthSize: len(startCode), shown: -1}
	if s.IsHEVC() {
		f.syntax = &hevcSyntax
	}
	return f
}

func (f *framer) configure(tag rtmp.Tag) {
	units, lengthSize := tag.ParameterSets()
	f.lengthSize = cmp.Or(lengthSize, f.lengthSize)
	for _, unit := range units {
		f.sets.note(f.syntax, unit)
	}
}

// frame returns the unit of a message that is decoded at some time. It has no Data if the message has no slice.
func (f *framer) frame(tag rtmp.Tag, decoded timeline.PTS) (mpegts.Unit, error) {
	units, ok := tag.Units(f.lengthSize)
	if !ok {
		return mpegts.Unit{}, errDamaged
	}
	var slice []byte // the first
	for _, unit := range units {
		if f.sets.note(f.syntax, unit); slice == nil && f.syntax.role(unit) >= sliceUnit {
			slice = unit
		}
	}
	switch shown := decoded + timeline.PTSOf(tag.Offset); {
	case slice == nil:
		f.keepMessages(units)
		return mpegts.Unit{}, nil
	case len(f.sets) == 0:
		return mpegts.Unit{}, errNoSets
	case shown == f.shown && !f.syntax.startsPicture(slice): // the sender has a message for each slice
		u := mpegts.NewUnit(f.stream, 0, 0, f.appendUnits(nil, units, false))
		u.Timed, u.Key = false, false
		return u, nil
	default:
		f.shown = shown
	}
	data := append(make([]byte, 0, len(tag.Data)+len(f.messages)+64), f.syntax.delimiter...)
	isKey := tag.IsKey || f.syntax.role(slice) == keySliceUnit
	if isKey {
		data = f.sets.appendFor(data, f.syntax, slice)
	}
	data, f.messages = append(data, f.messages...), nil
	u := mpegts.NewUnit(f.stream, f.shown, decoded, f.appendUnits(data, units, isKey))
	if f.hasOffsets = f.hasOffsets || tag.Offset != 0; !f.hasOffsets {
		u.DTS = f.decoding.Of(u)
	}
	return u, nil
}

func (f *framer) keepMessages(units [][]byte) {
	for _, unit := range units {
		if f.syntax.role(unit) == messageUnit && len(f.messages)+len(unit) <= mostMessages {
			f.messages = append(append(f.messages, startCode...), unit...)
		}
	}
}

// appendUnits leaves out delimiters, and the sets if those that are kept have gone before.
func (f *framer) appendUnits(data []byte, units [][]byte, hasSets bool) []byte {
	for _, unit := range units {
		if role := f.syntax.role(unit); role != delimiterUnit && (!hasSets || !isKept(role, unit)) {
			data = append(append(data, startCode...), unit...)
		}
	}
	return data
}
