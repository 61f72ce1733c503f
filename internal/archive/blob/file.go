package blob

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/spare"
)

const (
	// directFrom is the size from which a file bypasses the page cache. Hardly any of an archive is
	// ever read, and filling the cache with it costs more than the write itself.
	directFrom = 256 << 10
	chunkBytes = 2 << 20
	// A file of up to tinyBytes takes no chunk. Many are written at once, and each would pin a whole one.
	tinyBytes = 4 << 10
)

var chunks = spare.New(func() *[chunkBytes]byte { return (*[chunkBytes]byte)(disk.Aligned(chunkBytes)) })

// writeSynced creates a file of exactly size bytes, durable but for its name.
func writeSynced(name string, size int64, body io.Reader, to *owner) error {
	file, err := disk.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return err
	}
	if err = to.give(name); err == nil {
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
	direct := size >= directFrom
	if direct {
		// A full disk then refuses at once, before any segment is fetched for it.
		if err := disk.Allocate(file, disk.RoundUp(size)); err != nil {
			return err
		}
		disk.BypassCache(file)
	}
	var chunk []byte
	if size <= tinyBytes {
		chunk = make([]byte, size)
	} else {
		pooled := chunks.Get()
		defer chunks.Put(pooled)
		chunk = pooled[:]
	}
	for left := size; left > 0; left -= chunkBytes {
		n := min(left, chunkBytes)
		if _, err := io.ReadFull(body, chunk[:n]); err != nil {
			return fmt.Errorf("reading an object of %d bytes: %w", size, err)
		}
		if direct {
			n = disk.RoundUp(n)
		}
		if _, err := file.Write(chunk[:n]); err != nil {
			return err
		}
	}
	if direct {
		return file.Truncate(size)
	}
	return nil
}
