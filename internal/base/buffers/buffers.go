// Package buffers lends byte slices, so that media passing through a node makes no garbage.
package buffers

import (
	"math/bits"
	"sync"
	"unsafe"
)

// pools[i] holds the first bytes of arrays of 1<<i bytes. A pointer fits in a pool without an
// allocation, which a slice does not.
var pools [bits.UintSize]sync.Pool

// Get returns a slice of the given length. It holds whatever its last user left in it.
func Get(size int) []byte {
	if size == 0 {
		return nil
	}
	class := bits.Len(uint(size - 1))
	if first, ok := pools[class].Get().(*byte); ok {
		return unsafe.Slice(first, 1<<class)[:size]
	}
	return make([]byte, size, 1<<class)
}

// Put takes back a slice that nothing refers to any more.
func Put(b []byte) {
	if cap(b) > 0 {
		pools[bits.Len(uint(cap(b)))-1].Put(unsafe.SliceData(b)) // rounded down, so that Get never overruns it
	}
}
