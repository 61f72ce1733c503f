package transcoder_test

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

func TestAJumpLosesNoSlotThoughTheVotersStayApartForMinutes(t *testing.T) {
	t.Parallel()
	const jump, apart, kept = 4, 100, 90 // in slots of 2 s
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.play(jump*perSlot, a)
	all.cutOff = true
	a.jumpIn(0, time.Hour)
	all.play(apart*perSlot, a)
	all.cutOff = false
	all.play(10*perSlot, a)

	whole := all.expectInStep()
	var lost []int
	for slot := jump + 1; slot < len(whole)-1; slot++ {
		switch {
		case whole[slot] == outcome.Sites:
		case slot <= jump+apart-kept:
			lost = append(lost, slot)
		default:
			t.Errorf("%d sites made slot %d, which waited for under 3 minutes", whole[slot], slot)
		}
	}
	if bug := openbug.Expect(t, "long-wait-for-an-anchor-loses-input", "are lost"); len(lost) > 0 {
		bug.Errorf("slots %v are lost", lost)
	}
}
