package medialog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"lockstep/internal/disk"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

// ErrCorrupt means that the disk does not hold the bytes asked for: they are damaged, or their
// file is gone. Any other error of Read says nothing about the copy.
var ErrCorrupt = errors.New("the copy on disk is damaged")

var errNotInRing = errors.New("not in the ring")

// ReadRecent fills segment, which has the Value's size, if that needs no disk read.
func (l *Log) ReadRecent(segment []byte, at store.Location, want outcome.Value) bool {
	l.ringUsers.RLock()
	defer l.ringUsers.RUnlock()
	l.mu.Lock()
	closed, head := l.closed, l.head
	l.mu.Unlock()

	// Appends go on meanwhile, and may overwrite the oldest bytes. The digest then differs.
	read := func(p []byte, file, offset uint32) error { return l.readRing(p, file, offset, head) }
	if closed || gather(segment, at.File, at.Offset, read) != nil || outcome.Of(segment) != want {
		return false
	}
	l.mu.Lock()
	l.stats.RingReads++
	l.mu.Unlock()
	return true
}

func (l *Log) readRing(p []byte, file, offset uint32, head int64) error {
	position := (int64(file)-int64(l.firstFile))*l.fileSize + int64(offset)
	if position < max(0, head-int64(len(l.ring))) || position+int64(len(p)) > head {
		return errNotInRing
	}
	n := copy(p, l.ringFrom(position))
	copy(p[n:], l.ring)
	return nil
}

// Read fills segment, which has the Value's size, from the disk, and verifies it.
func (l *Log) Read(segment []byte, at store.Location, want outcome.Value) error {
	return l.read(segment, at, want, (*os.File).ReadAt)
}

// Check is Read, but from the device even if the host's cache has the bytes.
func (l *Log) Check(segment []byte, at store.Location, want outcome.Value) error {
	return l.read(segment, at, want, disk.ReadUncached)
}

func (l *Log) read(segment []byte, at store.Location, want outcome.Value, read fileRead) error {
	l.mu.Lock()
	l.stats.DiskReads++
	l.mu.Unlock()

	err := gather(segment, at.File, at.Offset, func(p []byte, file, offset uint32) error { return l.readFile(p, file, offset, read) })
	switch {
	case errors.Is(err, os.ErrNotExist), errors.Is(err, io.EOF), errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err == nil && outcome.Of(segment) != want:
		return fmt.Errorf("%w: the bytes at offset %d of media file %d have another digest", ErrCorrupt, at.Offset, at.File)
	}
	return err
}
