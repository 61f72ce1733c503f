package cmaf

import (
	"testing"

	"lockstep/internal/media/nal"
)

func TestAnSPSThatIsCutShortKeepsTheColoursThatItHas(t *testing.T) {
	w := nal.Begin(nil, 0x67)
	w.Bytes([]byte{66, 0xc0, 31})
	w.Golomb(0, 0, 2, 1)
	w.Bits(0, 1)
	w.Golomb(79, 44)
	w.Bits(0b1101_00_1_101_0_1, 12)
	w.Bytes([]byte{1, 1, 1})
	w.Bits(1, 2)
	w.Bits(1001, 32)
	w.Bits(60000, 32)
	w.Bits(0b1_000_1_1, 6)
	w.Golomb(0, 0, 16, 16, 1, 2)
	unit, withColour := w.End()[nal.LengthSize:], 0
	for size := range len(unit) + 1 {
		sps, ok := ReadSPS(unit[:size])
		if !ok || !sps.VUI.ColourDescriptionPresentFlag {
			continue
		}
		withColour++
		if sps.Height() != 720 || sps.VUI.ColourPrimaries != 1 || sps.VUI.MatrixCoefficients != 1 {
			t.Errorf("its first %d bytes say %+v", size, sps.VUI)
		}
	}
	if withColour < 10 {
		t.Errorf("only %d of the sets that end after their colours have them", withColour)
	}
}
