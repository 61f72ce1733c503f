package disk

import (
	"unsafe"

	"lockstep/internal/base/buffers"
)

// Aligned returns memory that a file which bypasses the cache can be read into or written from.
func Aligned(size int64) []byte { return align(make([]byte, size+Block)) }

// Borrow is Aligned from package buffers, to which the caller gives room back.
func Borrow(size int64) (aligned, room []byte) {
	room = buffers.Get(int(size + Block))
	return align(room), room
}

// align returns all but a Block of b.
func align(b []byte) []byte {
	size := int64(len(b) - Block)
	skip := int64(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) % Block)
	return b[skip : skip+size]
}
