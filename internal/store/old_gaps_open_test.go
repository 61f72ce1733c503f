package store

import (
	"testing"

	"lockstep/test/openbug"
)

func TestAnOutsideEncoderFillsAGapThatIsPastTheRetention(t *testing.T) {
	r := afterALongCut(t)
	r.ch.External = true
	switch keep, err := r.hosts[0].Begin(Ref{Channel: r.ch, Slot: 105}, r.now); {
	case err != nil:
		openbug.Expect(t, "late-copy-comes-too-late", "past the retention").Errorf("it is refused: %v", err)
	case !keep:
		t.Error("it is confirmed, and not kept")
	}
}
