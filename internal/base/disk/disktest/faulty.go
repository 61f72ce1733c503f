// Package disktest puts faults between a log and its folder.
package disktest

import (
	"bytes"

	"lockstep/internal/base/disk"
)

// Faulty is a folder that calls a hook before some operations. A hook may block, and the error that
// it returns takes the operation's place. Nil hooks do nothing.
type Faulty struct {
	disk.Folder
	BeforeCreate func(name string) error
	BeforeSync   func() error
	BeforeRead   func(name string, offset int64, length int) error
}

// Create implements disk.Folder.
func (d Faulty) Create(name string) (disk.File, error) {
	if d.BeforeCreate != nil {
		if err := d.BeforeCreate(name); err != nil {
			return nil, err
		}
	}
	f, err := d.Folder.Create(name)
	if err != nil || d.BeforeSync == nil {
		return f, err
	}
	return file{f, d.BeforeSync}, nil
}

// Open implements disk.Folder.
func (d Faulty) Open(name string) (disk.Reader, error) {
	f, err := d.Folder.Open(name)
	if err != nil || d.BeforeRead == nil {
		return f, err
	}
	return reader{f, name, d.BeforeRead}, nil
}

type file struct {
	disk.File
	before func() error
}

func (f file) Sync() error {
	if err := f.before(); err != nil {
		return err
	}
	return f.File.Sync()
}

type reader struct {
	disk.Reader
	name   string
	before func(name string, offset int64, length int) error
}

func (r reader) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.before(r.name, offset, len(p)); err != nil {
		return 0, err
	}
	return r.Reader.ReadAt(p, offset)
}

func (r reader) ReadDeviceAt(p []byte, offset int64) (int, error) {
	if err := r.before(r.name, offset, len(p)); err != nil {
		return 0, err
	}
	return r.Reader.ReadDeviceAt(p, offset)
}

// Bytes is a disk.Reader of a file in memory.
type Bytes []byte

// ReadAt implements disk.Reader.
func (b Bytes) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(b).ReadAt(p, offset)
}

// Size implements disk.Reader.
func (b Bytes) Size() (int64, error) { return int64(len(b)), nil }

// ReadDeviceAt implements disk.Reader.
func (b Bytes) ReadDeviceAt(p []byte, offset int64) (int, error) { return b.ReadAt(p, offset) }

// Close implements disk.Reader.
func (Bytes) Close() error { return nil }
