package transcoder_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

func TestAJumpLosesNoSlotThoughTheVotersStayApartForMinutes(t *testing.T) {
	t.Parallel()
	const jump, apart = 4, 110 // in slots of 2 s
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.play(jump*perSlot, a)
	all.cutOff = true
	a.jumpIn(0, time.Hour)
	all.play(apart*perSlot, a)
	all.cutOff = false
	all.play(10*perSlot, a)

	if whole := all.expectInStep(); slices.Min(whole[jump+1:len(whole)-1]) != outcome.Sites {
		t.Errorf("so many sites made each slot: %v", whole)
	}
}
