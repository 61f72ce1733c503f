package spool

import (
	"errors"
	"os"
	"time"

	"lockstep/internal/base/disk"
)

const (
	// A file takes segments for fileEvery, and is dropped whole.
	fileEvery = 2 * time.Second
	// From directFrom bytes a segment bypasses the page cache, whose pages cost more than the write.
	// For a smaller one, waiting for the device costs more.
	directFrom = 128 << 10
	stageBytes = 4 << 20
)

// file has no name, so a crash leaves nothing behind.
type file struct {
	*os.File
	direct  bool
	madeAt  time.Time
	size    int64
	entries []*entry
}

func newFile(dir string, direct bool) (*file, error) {
	f, err := os.CreateTemp(dir, "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if direct {
		disk.BypassCache(f)
	}
	return &file{File: f, direct: direct, madeAt: time.Now()}, nil
}

// add writes a segment after the last, by way of an aligned stage if need be, and returns where it starts.
func (f *file) add(body, stage []byte) (offset int64, err error) {
	offset = f.size
	blocks, aligned := disk.Blocks(body)
	if f.direct && aligned {
		f.size += int64(len(blocks))
		_, err = f.WriteAt(blocks, offset)
		return offset, err
	}
	for len(body) > 0 && err == nil {
		piece := body
		if body = nil; f.direct {
			n := copy(stage, piece)
			piece, body = stage[:disk.RoundUp(int64(n))], piece[n:]
		}
		_, err = f.WriteAt(piece, f.size)
		f.size += int64(len(piece))
	}
	return offset, err
}

// read uses memory up to the end of the segment's last block.
func (f *file) read(offset, size int64, memory []byte) ([]byte, error) {
	if !f.direct {
		_, err := f.ReadAt(memory[:size], offset)
		return memory[:size], err
	}
	_, err := f.ReadAt(memory[:disk.RoundUp(size)], offset)
	return memory[:size], err
}
