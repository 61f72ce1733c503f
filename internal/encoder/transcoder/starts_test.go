package transcoder_test

import (
	"slices"
	"testing"
)

// A site cannot tell whether the feed began there, or whether the sound that the first frame overlaps has only not reached it.
func TestAFeedThatBeginsWithASlotLacksSoundInThatOneAlone(t *testing.T) {
	h := newHeadEnd(t).withSound(func(float64) bool { return true })
	h.send(3*perSlot+5, nil)
	h.expect(0, 1, 2)
	if got := h.complete(1, first); !slices.Equal(got, []int64{1, 2}) {
		t.Errorf("the complete slots of sound are %v", got)
	}
}
