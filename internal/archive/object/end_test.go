package object

import (
	"bytes"
	"testing"
)

func FuzzParseEndNote(f *testing.F) {
	for _, seed := range []string{"900000030\n", "900000030", "+9\n", "09\n", "-1\n", ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if end, ok := ParseEndNote(b); ok && (end <= 0 || !bytes.Equal(EndNote(end), b)) {
			t.Errorf("%q is taken for slot %d", b, end)
		}
	})
}
