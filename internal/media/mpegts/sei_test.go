package mpegts

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzWithoutFlawedSEI(f *testing.F) {
	hevc, slice := &Stream{Type: 0x24}, []byte{0, 0, 1, 0x26, 1, 0xaf, 7}
	before := func(payload ...byte) []byte { return slices.Concat([]byte{0, 0, 1, 0x4e, 1}, payload, slice) }
	for _, whole := range [][]byte{before(144, 4, 3, 0xe8, 1, 0x90, 0x80), before(5, 3, 0, 0, 3, 1, 1, 1, 9, 0x80, 0)} {
		if got := (Unit{Stream: hevc, Data: whole}).WithoutFlawedSEI(); !bytes.Equal(got.Data, whole) {
			f.Errorf("%x becomes %x", whole, got.Data)
		}
	}
	for _, flawed := range [][]byte{before(144, 4, 3, 0xe8, 1, 0x90), before(144, 9, 1, 0x80), before(255, 255), before()} {
		if got := (Unit{Stream: hevc, Data: flawed}).WithoutFlawedSEI(); !bytes.Equal(got.Data, slice) {
			f.Errorf("%x becomes %x", flawed, got.Data)
		}
		f.Add(flawed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if got := (Unit{Stream: hevc, Data: slices.Concat(data, slice)}).WithoutFlawedSEI(); !bytes.HasSuffix(got.Data, slice) {
			t.Errorf("%x loses its slice", data)
		}
	})
}
