package outcome

import (
	"slices"
	"testing"
)

// The input is that of BLAKE3's published test vectors, and so are the hashes.
func TestADigestIsBLAKE3HoweverItsBytesAreCut(t *testing.T) {
	for size, want := range map[int]string{
		0:      "02af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9",
		102400: "02bc3e3d41a1146b069abffad3c0d44860cf664390",
	} {
		segment := make([]byte, size)
		for i := range segment {
			segment[i] = byte(i % 251)
		}
		if got := DigestOf(segment).String(); got != want {
			t.Errorf("%d bytes have digest %s; want %s", size, got, want)
		}
		for _, cut := range []int{1, 1000, 16 << 10, serialBytes + 1} {
			var h Hasher
			for piece := range slices.Chunk(segment, cut) {
				h.Add(piece)
			}
			if got := h.Value(); got != Of(segment) {
				t.Errorf("%d bytes in pieces of %d give %v; want %v", size, cut, got, Of(segment))
			}
		}
	}
}
