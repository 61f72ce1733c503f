package disk

import "lockstep/internal/base/buffers"

// zeroedFile reserves room by writing it. A sync into room that is only allocated must also write
// the file system's own records, which makes it about twice as slow.
//
// Appends to that room bypass the cache. Each is synced at once and not read again, so the cache would only add its upkeep.
type zeroedFile struct {
	osFile
	end    int64 // of what has been written, but for zeros
	zeroed int64 // from the block after end to here, there are only zeros
	direct bool
}

func (f *zeroedFile) Allocate(size int64) error {
	length, err := f.Size()
	from, to := RoundUp(length), RoundUp(size)
	if err != nil || from >= to {
		return err
	}
	step := to - from
	if !f.bypassCache(true) {
		step = Block // one large write would be cached as one unit, and each later small write would dirty all of it
	}
	zeros, room := Borrow(min(step, maxZeros))
	defer buffers.Put(room)
	clear(zeros)
	for ; from < to; from += int64(len(zeros)) {
		if _, err := f.File.WriteAt(zeros[:min(int64(len(zeros)), to-from)], from); err != nil {
			return err
		}
	}
	f.zeroed = to
	return nil
}

const maxZeros = 1 << 20 // in one write

func (f *zeroedFile) WriteAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	isAppend := offset%Block == 0 && offset >= f.end && end <= f.zeroed
	if f.end = max(f.end, end); !f.bypassCache(isAppend) {
		return f.File.WriteAt(p, offset)
	}
	blocks, room := Borrow(RoundUp(int64(len(p))))
	defer buffers.Put(room)
	clear(blocks[copy(blocks, p):])
	n, err := f.File.WriteAt(blocks, offset)
	return min(n, len(p)), err
}

// bypassCache reports whether the next write will.
func (f *zeroedFile) bypassCache(wanted bool) bool {
	if wanted != f.direct {
		f.direct = setDirect(f.File, wanted)
	}
	return f.direct
}
