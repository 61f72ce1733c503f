package disk

import (
	"io"
	"os"
	"path/filepath"
)

// Folder is one flat folder. Both of a store's logs reach their files through it and nothing else,
// so it is where tests and the simulator put their faults. A change to its names is durable only
// after SyncDir.
type Folder interface {
	List() ([]string, error)
	Open(name string) (Reader, error)
	// Create makes an empty file, in place of any with that name.
	Create(name string) (File, error)
	// Rename replaces to, atomically. An open File stays usable.
	Rename(from, to string) error
	Remove(name string) error
	SyncDir() error
}

// Reader is open for reading. A failed read says nothing about the next one: the path to a device
// can be down for a while.
type Reader interface {
	io.ReaderAt
	io.Closer
	Size() (int64, error)
	// ReadDeviceAt is ReadAt, but from the device even if the host's cache has the bytes.
	ReadDeviceAt(p []byte, offset int64) (int, error)
}

// File is open for writing. Its bytes are durable only after Sync. Bytes never written read as zero.
type File interface {
	io.WriterAt
	io.Closer
	// Allocate reserves room for the first size bytes. It may lengthen the file, or do nothing.
	Allocate(size int64) error
	Sync() error
}

// Dir is a real folder, which must exist, for files that take many small synced writes.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// List implements Folder.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

// Open implements Folder.
func (d Dir) Open(name string) (Reader, error) {
	f, err := OpenFile(d.path(name), os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	noReadAhead(f)
	return &reader{osFile: osFile{f}}, nil
}

// Create implements Folder.
func (d Dir) Create(name string) (File, error) {
	f, err := d.create(name)
	if err != nil {
		return nil, err
	}
	return &zeroedFile{osFile: osFile{f}}, nil
}

func (d Dir) create(name string) (*os.File, error) {
	return os.OpenFile(d.path(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o640)
}

// Rename implements Folder.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements Folder.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// SyncDir implements Folder.
func (d Dir) SyncDir() error { return SyncDir(string(d)) }

// DirectDir is a Dir for large files. Writes to them must be block-aligned, and bypass the page cache.
type DirectDir struct{ Dir }

// Create implements Folder.
func (d DirectDir) Create(name string) (File, error) {
	f, err := d.create(name)
	if err != nil {
		return nil, err
	}
	BypassCache(f)
	return osFile{f}, nil
}

type osFile struct{ *os.File }

func (f osFile) Allocate(size int64) error { return Allocate(f.File, size) }
func (f osFile) Sync() error               { return SyncData(f.File) }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadAll returns a file's bytes, with zeros for the blocks that could not be read, and the first
// error. After an error the bytes are nil only if nothing could be read at all.
func ReadAll(folder Folder, name string) (content []byte, first error) {
	f, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	content = make([]byte, size)
	if n, _ := f.ReadAt(content, 0); n == len(content) {
		return content, nil
	}
	for offset := int64(0); offset < size; offset += Block {
		block := content[offset:min(offset+Block, size)]
		if n, err := f.ReadAt(block, offset); n < len(block) {
			clear(block)
			if first == nil {
				first = err
			}
		}
	}
	return content, first
}
