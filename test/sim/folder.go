package sim

import (
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
)

// folder is a disk.Folder that knows what has been synced, so that a power cut can take the rest.
type folder struct {
	names, durable map[string]*file
	failIn         int // operations until each one fails; negative for never
}

type file struct {
	folder     *folder
	writes     []extent
	unreadable bool
	synced     int // how many of the writes are durable
}

type extent struct {
	offset int64
	bytes  []byte // never changed in place: copies of the folder share them
}

func newFolder() *folder {
	return &folder{names: map[string]*file{}, durable: map[string]*file{}, failIn: -1}
}

func (d *folder) operate(change func()) error {
	if d.failIn == 0 {
		return syscall.EIO
	}
	d.failIn--
	change()
	return nil
}

func (d *folder) List() ([]string, error) { return slices.Sorted(maps.Keys(d.names)), nil }

func (d *folder) Open(name string) (disk.Reader, error) {
	f := d.names[name]
	if f == nil {
		return nil, fs.ErrNotExist
	}
	if f.unreadable {
		return nil, syscall.EIO
	}
	var size int64
	for _, w := range f.writes {
		size = max(size, w.offset+int64(len(w.bytes)))
	}
	content := make([]byte, size)
	for _, w := range f.writes {
		copy(content[w.offset:], w.bytes)
	}
	return disktest.Bytes(content), nil
}

func (d *folder) Create(name string) (disk.File, error) {
	f := &file{folder: d}
	return f, d.operate(func() { d.names[name] = f })
}

func (d *folder) Rename(from, to string) error {
	return d.operate(func() {
		d.names[to] = d.names[from]
		delete(d.names, from)
	})
}

func (d *folder) Remove(name string) error { return d.operate(func() { delete(d.names, name) }) }
func (d *folder) SyncDir() error           { return d.operate(func() { d.durable = maps.Clone(d.names) }) }

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return len(p), f.folder.operate(func() { f.writes = append(f.writes, extent{offset, slices.Clone(p)}) })
}

func (f *file) Allocate(int64) error { return f.folder.operate(func() {}) }
func (f *file) Sync() error          { return f.folder.operate(func() { f.synced = len(f.writes) }) }
func (f *file) Close() error         { return nil }

// afterPowerCut returns the folder as a power cut might leave it, and whether a write was torn.
// Each unsynced write survives whole, in part or not at all. Unsynced names survive or not together.
func (d *folder) afterPowerCut(luck dice) (left *folder, torn bool) {
	left = newFolder()
	names := pick(luck, d.names, d.durable)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		was := names[name]
		f := &file{folder: left, writes: slices.Clone(was.writes[:was.synced])}
		for _, w := range was.writes[was.synced:] {
			cut := luck.IntN(len(w.bytes) + 1)
			part := pick(luck, w, extent{}, extent{w.offset, w.bytes[:cut]}, extent{w.offset + int64(cut), w.bytes[cut:]})
			f.writes = append(f.writes, part)
			torn = torn || len(part.bytes) > 0 && len(part.bytes) < len(w.bytes)
		}
		f.synced = len(f.writes)
		left.names[name], left.durable[name] = f, f
	}
	return left, torn
}

// corrupt changes one byte of one file.
func (d *folder) corrupt(luck dice) {
	names, _ := d.List()
	if len(names) == 0 {
		return
	}
	f := d.names[pick(luck, names...)]
	if len(f.writes) == 0 {
		return
	}
	if w := &f.writes[luck.IntN(len(f.writes))]; len(w.bytes) > 0 {
		w.bytes = slices.Clone(w.bytes)
		w.bytes[luck.IntN(len(w.bytes))] ^= 0x55
	}
}
