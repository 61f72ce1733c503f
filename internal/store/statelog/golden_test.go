package statelog

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"lockstep/internal/base/disk"
)

// These are what history leaves in each version of the format. They must never be rewritten.
const version1, version2 = disk.Dir("testdata/v1"), disk.Dir("testdata/v2")

// copyOf returns a folder in memory with the same files.
func copyOf(t *testing.T, dir disk.Dir) *memFS {
	fs := newMemFS()
	names, err := dir.List()
	for _, name := range names {
		content, unread := disk.ReadAll(dir, name)
		f, _ := fs.Create(name)
		_, unwritten := f.WriteAt(content, 0)
		err = errors.Join(err, unread, unwritten)
	}
	if err != nil {
		t.Fatal(err)
	}
	return fs
}

func TestVersion1IsRead(t *testing.T) {
	if _, saved := open(t, version1); !same(saved, after(history)) {
		t.Fatal("a released file is read differently")
	}
}

func TestVersion2IsWritten(t *testing.T) {
	fs := newMemFS()
	write(t, fs, history...)
	for name, f := range fs.names {
		if want, err := os.ReadFile(string(version2) + "/" + name); err != nil || !bytes.Equal(f.bytes, want) {
			t.Errorf("%s differs from the released file (%v); a new format needs a new version", name, err)
		}
	}
}
