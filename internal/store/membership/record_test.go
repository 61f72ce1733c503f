package membership

import (
	"slices"
	"testing"

	"lockstep/internal/base/codec"
)

// A store of 1de96a6f saves two slots after the flag while its hold rests on a guess. Other fields follow them.
func TestTheFieldsOfAGuessedHoldArePassedOver(t *testing.T) {
	for _, guessed := range []bool{false, true} {
		var saved codec.Coder
		if codec.Bool(&saved, &guessed); guessed {
			for _, slot := range []int64{900_000_000, 101} {
				codec.Int(&saved, &slot)
			}
		}
		read := codec.Reader(slices.Concat(saved.Buf, []byte("next")))
		if SkipGuessedGain(read); read.Err() != nil || string(read.Buf) != "next" {
			t.Errorf("guessed: %t; %q is left, with %v", guessed, read.Buf, read.Err())
		}
	}
}
