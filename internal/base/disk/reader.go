package disk

import (
	"os"
	"sync"

	"lockstep/internal/base/buffers"
)

// reader is a Reader. Reads from the device have a descriptor of their own, which stays open from the first of them.
type reader struct {
	osFile

	mu     sync.Mutex
	direct *os.File
	closed bool
}

func (f *reader) openDirect() (_ *os.File, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, os.ErrClosed
	}
	if f.direct == nil {
		if f.direct, err = OpenFile(f.Name(), os.O_RDONLY, 0); err == nil {
			BypassCache(f.direct)
		}
	}
	return f.direct, err
}

func (f *reader) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed = true; f.direct != nil {
		_ = f.direct.Close() // only read
	}
	return f.File.Close()
}

// ReadDeviceAt bypasses the cache, which it would fill with bytes that nobody else wants.
func (f *reader) ReadDeviceAt(p []byte, offset int64) (int, error) {
	direct, err := f.openDirect()
	if err != nil {
		return 0, err
	}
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
