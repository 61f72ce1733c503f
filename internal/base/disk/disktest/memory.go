package disktest

import (
	"io/fs"
	"maps"
	"slices"

	"lockstep/internal/base/disk"
)

// Memory is a disk.Folder that never fails, for tests of too many files to sync. Only one goroutine may use it.
type Memory map[string]*memoryFile

type memoryFile struct{ Bytes }

// List implements disk.Folder.
func (m Memory) List() ([]string, error) { return slices.Sorted(maps.Keys(m)), nil }

// Open implements disk.Folder.
func (m Memory) Open(name string) (disk.Reader, error) {
	if m[name] == nil {
		return nil, fs.ErrNotExist
	}
	return m[name].Bytes, nil
}

// Create implements disk.Folder.
func (m Memory) Create(name string) (disk.File, error) {
	m[name] = new(memoryFile)
	return m[name], nil
}

// Rename implements disk.Folder.
func (m Memory) Rename(from, to string) error {
	m[to] = m[from]
	return m.Remove(from)
}

// Remove implements disk.Folder.
func (m Memory) Remove(name string) error {
	delete(m, name)
	return nil
}

// SyncDir implements disk.Folder.
func (Memory) SyncDir() error { return nil }

func (f *memoryFile) WriteAt(p []byte, offset int64) (int, error) {
	f.Bytes = append(f.Bytes, make([]byte, max(int(offset)+len(p)-len(f.Bytes), 0))...)
	return copy(f.Bytes[offset:], p), nil
}

func (*memoryFile) Allocate(int64) error { return nil }
func (*memoryFile) Sync() error          { return nil }
