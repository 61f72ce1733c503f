package hevc

import (
	"testing"

	"lockstep/internal/media/nal"
)

// hdrSequence returns the parameter set of 1080p50 HDR10, with every optional part that comes before its colours.
func hdrSequence() []byte {
	w := nal.Begin(nil, sequenceSet<<1)
	profile := func() { w.Bits(2, 8); w.Bits(1<<29, 32); w.Bits(9<<44, 48) }
	w.Bits(1, 8)
	w.Bits(1<<1, 8) // two temporal layers
	profile()
	w.Bits(123, 8)
	w.Bits(3<<14, 16) // the lower states its profile and level
	profile()
	w.Bits(120, 8)
	w.Golomb(0, 1, 1920, 1088)
	w.Bits(1, 1)
	w.Golomb(0, 0, 0, 4, 2, 2, 4)
	w.Bits(1, 1)
	w.Golomb(2, 1, 0, 4, 3, 0, 0, 3, 0, 3, 0, 0)
	w.Bits(0b0110, 4)
	w.Golomb(0)
	w.Bits(1, 1) // one long-term reference
	w.Golomb(1)
	w.Bits(0x1ff, 9)
	w.Bits(0b111, 3)
	w.Bits(1<<8|1, 9) // square pixels
	w.Bits(0b0_1_101_0_1, 7)
	w.Bytes([]byte{9, 16, 9})
	w.Bits(1, 6)
	w.Bits(1, 32)
	w.Bits(50, 32)
	w.Bits(0, 4)
	return w.End()[nal.LengthSize:]
}

func TestASequenceIsDescribedAsFarAsItGoes(t *testing.T) {
	unit := hdrSequence()
	whole := Description{Width: 1920, Height: 1080, Chroma: 1, Depth: 10, OrderBits: 8, Reordered: 3, Usability: Usability{
		Aspect: 1, HasColour: true, Primaries: 9, Transfer: 16, Matrix: 9, Rate: 50,
	}}
	if got, ok := Describe(unit); !ok || got != whole {
		t.Fatalf("got %+v, %t", got, ok)
	}
	withColour := 0
	for size := range unit {
		got, ok := Describe(unit[:size])
		sameColour := got.Primaries == 9 && got.Transfer == 16 && got.Matrix == 9
		if ok && (got.Height != 1080 || got.HasColour && !sameColour || got.Rate != 0 && got.Rate != 50) {
			t.Errorf("its first %d bytes say %+v", size, got)
		}
		if ok && got.HasColour {
			withColour++
		}
	}
	if withColour < 8 {
		t.Errorf("only %d of the sets that end after their colours have them", withColour)
	}
}

func FuzzDescribe(f *testing.F) {
	f.Add(hdrSequence())
	f.Fuzz(func(t *testing.T, unit []byte) {
		if d, ok := Describe(unit); ok && (d.Width > maxSide || d.Height > maxSide || d.Rate < 0) {
			t.Errorf("got %+v", d)
		}
	})
}
