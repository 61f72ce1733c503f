package statelog

import (
	"bytes"
	"os"
	"testing"

	"lockstep/internal/base/disk"
)

// testdata/v1 is what history leaves in version 1 of the format. It must never be rewritten.
const version1 = disk.Dir("testdata/v1")

func TestVersion1IsRead(t *testing.T) {
	if _, saved := open(t, version1); !same(saved, after(history)) {
		t.Fatal("a released file is read differently")
	}
}

func TestVersion1IsWritten(t *testing.T) {
	fs := newMemFS()
	write(t, fs, history...)
	for name, f := range fs.names {
		if want, err := os.ReadFile(string(version1) + "/" + name); err != nil || !bytes.Equal(f.bytes, want) {
			t.Errorf("%s differs from the released file (%v); a new format needs a new version", name, err)
		}
	}
}
