package cmaf

import "encoding/binary"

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
