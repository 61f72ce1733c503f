package disk

import (
	"os"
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

// ReadDeviceAt bypasses the cache, which it would fill with bytes that nobody else wants.
func (f osFile) ReadDeviceAt(p []byte, offset int64) (int, error) {
	direct, err := OpenFile(f.Name(), os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	defer direct.Close()
	BypassCache(direct)
	uncache(direct, offset, int64(len(p))) // for a file system that declines
	skip := offset % Block
	blocks, room := Borrow(RoundUp(skip + int64(len(p))))
	defer buffers.Put(room)
	got, err := direct.ReadAt(blocks, offset-skip)
	if got = copy(p, blocks[min(int(skip), got):got]); got == len(p) {
		err = nil // the file may end within the last block
	}
	return got, err
}
