package deflated

import (
	"bytes"
	"compress/gzip"
	"io"
	"slices"
	"testing"
)

func FuzzPiecesMakeOneMember(f *testing.F) {
	f.Add([]byte("#EXTM3U\n"), []byte("#EXTINF:2.000000,\n"), uint16(3000))
	f.Add([]byte{}, []byte{0}, uint16(0))
	f.Fuzz(func(t *testing.T, head, entry []byte, count uint16) {
		body := bytes.Repeat(entry, int(count))
		reused := New(body)
		r, err := gzip.NewReader(bytes.NewReader(Gzip([]*Piece{New(head), reused, New(nil), reused})))
		if err != nil {
			t.Fatal(err)
		}
		r.Multistream(false)
		if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, slices.Concat(head, body, body)) {
			t.Errorf("it has %d other bytes: %v", len(got), err)
		}
	})
}
