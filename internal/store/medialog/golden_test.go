package medialog

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

// testdata/v1 is a data folder in version 1 of the format, cut off after its last write. It must
// never be rewritten. It holds these two copies, whose pieces arrived in turn.
var (
	version1Copies = [2][]byte{[]byte("the first copy, in two pieces"), []byte("a second copy, between them")}
	version1Places = [2]Location{{First: 1, File: 1, Offset: 56}, {First: 1, File: 1, Offset: 4096}}
)

func TestVersion1IsRead(t *testing.T) {
	data := t.TempDir()
	if err := os.CopyFS(data, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	l := open(t, Options{Data: data})
	for i, at := range version1Places {
		if err := read(l, at, version1Copies[i]); err != nil {
			t.Error(err)
		}
	}
}

func TestVersion1IsWritten(t *testing.T) {
	l := open(t, Options{})
	first, _ := l.Begin(Ingest)
	second, _ := l.Begin(Ingest)
	err := errors.Join(first.Append(version1Copies[0][:10]), second.Append(version1Copies[1]), first.Append(version1Copies[0][10:]))
	for i, c := range []*Copy{first, second} {
		if at, commitErr := c.Commit(); err != nil || commitErr != nil || at != version1Places[i] {
			t.Fatalf("copy %d is at %v: %v, %v", i, at, err, commitErr)
		}
	}
	got, _ := os.ReadFile(l.path(1))
	if want, err := os.ReadFile("testdata/v1/media/0000000001"); err != nil || !bytes.HasPrefix(got, want) {
		t.Fatalf("the file differs from the released one (%v); a new format needs a new version", err)
	}
}
