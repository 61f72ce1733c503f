package statelog

import (
	"os"
	"path/filepath"

	"lockstep/internal/disk"
)

// FS is one flat folder. A change to its names is durable only after SyncDir.
type FS interface {
	List() ([]string, error)
	// ReadFile reports a bad block with an error that wraps syscall.EIO.
	ReadFile(name string) ([]byte, error)
	// Create makes an empty file, in place of any with that name.
	Create(name string) (File, error)
	// Rename replaces to, atomically. An open File stays usable.
	Rename(from, to string) error
	Remove(name string) error
	SyncDir() error
}

// File is open for writing. Its bytes are durable only after Sync. Bytes never written read as zero.
type File interface {
	WriteAt(p []byte, offset int64) (int, error)
	// Allocate reserves room for the first size bytes. It may lengthen the file, or do nothing.
	Allocate(size int64) error
	Sync() error
	Close() error
}

// Dir is a real folder, which must exist.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// List implements FS.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

// ReadFile implements FS.
func (d Dir) ReadFile(name string) ([]byte, error) { return os.ReadFile(d.path(name)) }

// Create implements FS.
func (d Dir) Create(name string) (File, error) {
	f, err := os.OpenFile(d.path(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o640)
	if err != nil {
		return nil, err
	}
	return dirFile{f}, nil
}

// Rename implements FS.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements FS.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// SyncDir implements FS.
func (d Dir) SyncDir() error { return disk.SyncDir(string(d)) }

type dirFile struct{ *os.File }

func (f dirFile) Allocate(size int64) error { return disk.Allocate(f.File, size) }
func (f dirFile) Sync() error               { return disk.SyncData(f.File) }
