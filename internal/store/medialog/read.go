package medialog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"lockstep/internal/base/disk"
	"lockstep/internal/outcome"
)

// ErrCorrupt means that the disk did not give the bytes asked for: they are damaged, their file is
// gone, or the device failed. That makes a copy suspect, and is no proof that it is lost. Any other
// error of Read, such as too many open files, says nothing about the copy.
var ErrCorrupt = errors.New("the copy on disk is damaged or cannot be read")

// ErrGarbled is an ErrCorrupt in which the device did answer, with other bytes. That seldom repairs.
var ErrGarbled = fmt.Errorf("%w: it reads as other bytes", ErrCorrupt)

// ReadRecent fills segment, which has the Value's size, if that needs no disk read.
func (l *Log) ReadRecent(segment []byte, at Location, want outcome.Value) bool {
	recent := l.recent()
	defer recent.leave()
	return gather(segment, at.File, at.Offset, recent.read) == nil && want.Matches(segment)
}

// Read fills segment, which has the Value's size, from the disk, and verifies it.
func (l *Log) Read(segment []byte, at Location, want outcome.Value) error {
	return l.read(segment, at, want, l.readCached)
}

// Check is Read, but from the device even if the host's cache has the bytes.
func (l *Log) Check(segment []byte, at Location, want outcome.Value) error {
	return l.read(segment, at, want, l.readDevice)
}

func (l *Log) read(segment []byte, at Location, want outcome.Value, read readAt) error {
	err := gatherNear(segment, at.File, at.Offset, read)
	switch {
	case blamesFile(err):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err == nil && !want.Matches(segment):
		return fmt.Errorf("%w: the bytes at offset %d of media file %d have another digest", ErrGarbled, at.Offset, at.File)
	}
	return err
}

// readDevice is a readAt that bypasses the host's cache.
func (l *Log) readDevice(p []byte, file, offset uint32) error {
	return l.readFile(p, file, offset, disk.Reader.ReadDeviceAt)
}

// blamesFile reports whether a read failed because of the file or its device. Those fail in many ways,
// such as a file system's own checksums, so it is the host's few shortages that are named.
func blamesFile(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return !slices.Contains([]syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EINTR}, errno)
	}
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF)
}
