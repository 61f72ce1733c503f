package blob

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"lockstep/internal/base/buffers"
	"lockstep/internal/base/disk"
	"lockstep/internal/base/spare"
)

const (
	// directFrom is the size from which a file bypasses the page cache. Hardly any of an archive is
	// ever read, and filling the cache with it costs more than the write itself.
	directFrom = 256 << 10
	chunkBytes = 2 << 20
)

var chunks = spare.New(func() *[chunkBytes]byte { return (*[chunkBytes]byte)(disk.Aligned(chunkBytes)) })

// writeSynced gives a new file exactly size bytes, makes it durable but for its name, and closes it.
func writeSynced(file *os.File, size int64, body io.Reader, to *owner) error {
	err := to.give(file.Name())
	if err == nil {
		err = fill(file, size, body)
	}
	if err == nil {
		err = file.Sync()
	}
	disk.Uncache(file) // so that the next small file takes the same pages
	return errors.Join(err, file.Close())
}

// unreadable marks the errors that concern one file, not the whole disk. File systems that checksum answer
// with the first two.
func unreadable(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// section is a part of an open file.
type section struct {
	part io.Reader
	io.Closer
}

func (s section) Read(p []byte) (int, error) {
	n, err := s.part.Read(p)
	return n, unreadable(err)
}

func fill(file *os.File, size int64, body io.Reader) error {
	if size < directFrom { // many are written at once, so each takes only the memory that it needs
		whole := buffers.Get(int(size))
		defer buffers.Put(whole)
		return copyBlocks(file, body, whole, size)
	}
	// A full disk then refuses at once, before any segment is fetched for it.
	if err := disk.Allocate(file, disk.RoundUp(size)); err != nil {
		return err
	}
	disk.BypassCache(file)
	chunk := chunks.Get()
	defer chunks.Put(chunk)
	for left := size; left > 0; left -= chunkBytes {
		n := min(left, chunkBytes)
		if err := copyBlocks(file, body, chunk[:disk.RoundUp(n)], n); err != nil {
			return err
		}
	}
	return file.Truncate(size)
}

// copyBlocks reads size bytes into the start of memory, and writes all of that.
func copyBlocks(file *os.File, body io.Reader, memory []byte, size int64) error {
	if _, err := io.ReadFull(body, memory[:size]); err != nil {
		return fmt.Errorf("reading the object: %w", err)
	}
	_, err := file.Write(memory)
	return err
}
