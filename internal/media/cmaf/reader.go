package cmaf

import (
	"encoding/binary"
	"fmt"

	"lockstep/internal/media/bitstream"
)

// reader takes big-endian fields from a box's body. It remembers its first error and reads zeros
// from then on, so a parser reads straight down and checks once.
type reader struct {
	box  Type
	rest []byte
	err  error
}

var zeros [8]byte

// open returns a reader of the box at the end of a path; see descend.
func open(b []byte, path ...string) reader {
	body, err := descend(b, path...)
	return reader{box: typeOf(path[len(path)-1]), rest: body, err: err}
}

// take returns the next n bytes, or eight zeros after an error.
func (r *reader) take(n int) []byte {
	if r.err == nil && n > len(r.rest) {
		r.err = cutShort(r.box)
	}
	if r.err != nil {
		r.rest = nil
		return zeros[:]
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) u8() uint8   { return r.take(1)[0] }
func (r *reader) u16() uint16 { return binary.BigEndian.Uint16(r.take(2)) }
func (r *reader) u32() uint32 { return binary.BigEndian.Uint32(r.take(4)) }
func (r *reader) u64() uint64 { return binary.BigEndian.Uint64(r.take(8)) }

// optional reads a field that is there only if flags has its bit.
func (r *reader) optional(flags, bit, otherwise uint32) uint32 {
	if flags&bit == 0 {
		return otherwise
	}
	return r.u32()
}

// fullBox reads the version and flags that start a full box.
func (r *reader) fullBox() (version uint8, flags uint32) {
	word := r.u32()
	if version = uint8(word >> 24); version > 1 {
		r.err = fmt.Errorf("box %s has the unknown version %d", r.box, version)
	}
	return version, word & 0xffffff
}

// time reads a field that is 32 bits in version 0 of a box and 64 bits in version 1.
func (r *reader) time(version uint8) uint64 {
	if version == 0 {
		return uint64(r.u32())
	}
	return r.u64()
}

// afterDates reads the field that follows the creation and modification times of a tkhd or mdhd.
func (r *reader) afterDates() uint32 {
	version, _ := r.fullBox()
	r.time(version)
	r.time(version)
	return r.u32()
}

// checkBits returns the box's error, given a reader of its bits.
func (r *reader) checkBits(fields *bitstream.Reader) error {
	if r.err == nil && fields.Failed() {
		return cutShort(r.box)
	}
	return r.err
}

func cutShort(box Type) error { return fmt.Errorf("box %s is cut short", box) }
