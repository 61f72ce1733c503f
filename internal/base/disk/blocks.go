package disk

import "unsafe"

// Blocks extends b to the end of its last block, if it is Aligned and has the capacity.
func Blocks(b []byte) (blocks []byte, ok bool) {
	size := RoundUp(int64(len(b)))
	if uintptr(unsafe.Pointer(unsafe.SliceData(b)))%Block != 0 || int64(cap(b)) < size {
		return nil, false
	}
	return b[:size], true
}
