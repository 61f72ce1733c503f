package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/test/openbug"
)

func TestAFeedThatBeginsWithASlotHasItsSound(t *testing.T) {
	h := newHeadEnd(t).withSound(func(float64) bool { return true })
	h.send(3*perSlot+5, nil)
	h.expect(0, 1, 2)
	if got := h.complete(1, first); slices.Equal(got, []int64{1, 2}) {
		openbug.Expect(t, "opening-slot-lacks-sound", "has no sound").Error("the first slot has no sound")
	} else if !slices.Equal(got, []int64{0, 1, 2}) {
		t.Errorf("the complete slots of sound are %v", got)
	}
}
