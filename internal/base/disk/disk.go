// Package disk is the few system calls that a store's logs and an archive's files need beyond package os.
package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// Block is the unit of writing. Neither log ever overwrites a block that holds data, so a write that a power
// cut tears cannot harm bytes that were synced before it.
const Block = 4096

// RoundUp returns the first multiple of Block at or after n.
func RoundUp(n int64) int64 { return (n + Block - 1) &^ (Block - 1) }

// OpenFile is os.OpenFile for an ordinary file or a folder. It spares the five system calls in which package os finds out that it cannot poll one.
func OpenFile(path string, flags int, mode os.FileMode) (*os.File, error) {
	for {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, uint32(mode.Perm()))
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		}
		if !errors.Is(err, unix.EINTR) {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// SyncDir makes the names in a folder durable.
func SyncDir(path string) error {
	dir, err := OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// WriteFile replaces a small file in one step, durably. renameio alone leaves the new name unsynced.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// MakeDir creates a folder and its missing parents, durably.
func MakeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// Lock creates a data folder if need be, and holds it until the returned file is closed or the
// process ends.
func Lock(path string) (*os.File, error) {
	if err := MakeDir(path); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = dir.Close()
		return nil, fmt.Errorf("another node is using the data folder %s: %w", path, err)
	}
	return dir, nil
}

// Space returns the size of the file system that holds path, and how much of it is free.
func Space(path string) (total, free int64, err error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(path, &fs); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(fs.Blocks * blockUnit(&fs)), int64(fs.Bavail * blockUnit(&fs)), nil
}

// SameFileSystem reports whether two paths exist and are on one file system.
func SameFileSystem(path, other string) bool {
	var a, b unix.Stat_t
	return unix.Stat(path, &a) == nil && unix.Stat(other, &b) == nil && a.Dev == b.Dev
}

// Map returns block-aligned memory outside the Go heap, where it does not raise the collector's goal.
func Map(size int64) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("mapping %d bytes of memory: %w", size, err)
	}
	preferHugePages(memory)
	return memory, nil
}

// Unmap frees what Map returned.
func Unmap(memory []byte) error { return unix.Munmap(memory) }
