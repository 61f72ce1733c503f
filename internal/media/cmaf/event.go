package cmaf

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// AppendEvent appends a whole emsg box, later by num/den seconds. One of version 0 counts from its
// segment's start, and so is copied as it is.
func AppendEvent(dst, emsg []byte, num, den int64) []byte {
	const versionAt, timescaleAt, timeAt = 8, 12, 16
	dst = append(dst, emsg...)
	if box := dst[len(dst)-len(emsg):]; num != 0 && len(box) >= timeAt+8 && box[versionAt] == 1 {
		later := int64(binary.BigEndian.Uint32(box[timescaleAt:])) * num / den
		binary.BigEndian.PutUint64(box[timeAt:], binary.BigEndian.Uint64(box[timeAt:])+uint64(later))
	}
	return dst
}

// AbsoluteEvents returns some whole emsg boxes in version 1, given that their segment starts at so many ticks.
// They then keep their times in a segment that starts elsewhere. A box that cannot be read stays as it is.
func AbsoluteEvents(boxes []byte, start, timescale int64) (out []byte) {
	const header, numbers = 12, 16 // a timescale, a time, a duration and an id
	be := binary.BigEndian
	for len(boxes) >= header && be.Uint32(boxes) >= header && int64(be.Uint32(boxes)) <= int64(len(boxes)) {
		box := boxes[:be.Uint32(boxes)]
		boxes = boxes[len(box):]
		fields := bytes.SplitAfterN(box[header:], []byte{0}, 3) // the scheme, the value, and the rest
		if box[8] != 0 || len(fields) < 3 || len(fields[2]) < numbers {
			out = append(out, box...)
			continue
		}
		rest := fields[2]
		scale := uint64(be.Uint32(rest))
		at := uint64(start/timescale)*scale + (uint64(start%timescale)*scale+uint64(timescale/2))/uint64(timescale) + uint64(be.Uint32(rest[4:]))
		out = append(be.AppendUint32(out, uint32(len(box)+4)), "emsg\x01\x00\x00\x00"...)
		out = append(out, slices.Concat(rest[:4], be.AppendUint64(nil, at), rest[8:numbers], fields[0], fields[1], rest[numbers:])...)
	}
	return append(out, boxes...)
}
