package buffers_test

import (
	"bytes"
	"testing"

	"lockstep/internal/base/buffers"
)

func TestALentSliceNeverReachesBeyondWhatWasPut(t *testing.T) {
	for size := range 300 {
		whole := make([]byte, 1024)
		buffers.Put(whole[:0:size])
		for _, asked := range []int{size, size / 2, size + 1} {
			lent := buffers.Get(asked)
			if len(lent) != asked {
				t.Fatalf("asked for %d bytes, got %d", asked, len(lent))
			}
			copy(lent[:cap(lent)], bytes.Repeat([]byte{1}, cap(lent)))
		}
		if bytes.Contains(whole[size:], []byte{1}) {
			t.Fatalf("bytes beyond the %d that were put got written", size)
		}
	}
}
