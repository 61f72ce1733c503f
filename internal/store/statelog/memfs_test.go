package statelog

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
)

var errPowerCut = errors.New("power cut")

// memFS is a folder that loses power after a number of calls.
type memFS struct {
	names, synced map[string]*memFile
	callsLeft     int // negative for no limit
	failRemove    bool
}

type memFile struct {
	fs            *memFS
	bytes, synced []byte
	unreadable    bool
}

func newMemFS() *memFS {
	return &memFS{names: map[string]*memFile{}, synced: map[string]*memFile{}, callsLeft: -1}
}

func (fs *memFS) do(call func()) error {
	if fs.callsLeft == 0 {
		return errPowerCut
	}
	fs.callsLeft--
	call()
	return nil
}

// crash returns what a power cut might leave: each unsynced name and sector is old or new, and a
// sector that was being written may be noise.
func (fs *memFS) crash(r *rand.Rand) *memFS {
	after := newMemFS()
	all := maps.Clone(fs.names)
	maps.Copy(all, fs.synced)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		f := []*memFile{fs.names[name], fs.synced[name]}[r.IntN(2)]
		if f == nil {
			continue
		}
		bytes := make([]byte, []int{len(f.bytes), len(f.synced)}[r.IntN(2)])
		copy(bytes, f.synced)
		for at := 0; at < len(bytes); at += 512 {
			old, latest := bytes[at:min(at+512, len(bytes))], f.bytes[at:min(at+512, len(bytes))]
			if fate := r.IntN(6); !slices.Equal(old, latest) && fate > 0 {
				copy(old, latest)
				if fate == 1 {
					old[r.IntN(len(old))] ^= 0x55
				}
			}
		}
		after.names[name] = &memFile{fs: after, bytes: bytes, synced: slices.Clone(bytes)}
	}
	after.synced = maps.Clone(after.names)
	return after
}

func (fs *memFS) List() ([]string, error) { return slices.Collect(maps.Keys(fs.names)), nil }

func (fs *memFS) Open(name string) (disk.Reader, error) {
	if fs.names[name].unreadable {
		return nil, syscall.EIO
	}
	return disktest.Bytes(slices.Clone(fs.names[name].bytes)), nil
}

func (fs *memFS) Create(name string) (disk.File, error) {
	f := &memFile{fs: fs}
	return f, fs.do(func() { fs.names[name] = f })
}

func (fs *memFS) Rename(from, to string) error {
	return fs.do(func() { fs.names[to] = fs.names[from]; delete(fs.names, from) })
}

func (fs *memFS) Remove(name string) error {
	if fs.failRemove {
		return syscall.EIO
	}
	return fs.do(func() { delete(fs.names, name) })
}

func (fs *memFS) SyncDir() error { return fs.do(func() { fs.synced = maps.Clone(fs.names) }) }

func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	return len(p), f.fs.do(func() {
		f.bytes = append(f.bytes, make([]byte, max(0, int(offset)+len(p)-len(f.bytes)))...)
		copy(f.bytes[offset:], p)
	})
}

func (f *memFile) Allocate(int64) error { return f.fs.do(func() {}) }
func (f *memFile) Sync() error          { return f.fs.do(func() { f.synced = slices.Clone(f.bytes) }) }
func (f *memFile) Close() error         { return nil }
