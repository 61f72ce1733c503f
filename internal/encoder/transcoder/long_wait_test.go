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

func TestABacklogTakesNoMoreWorkAsItGrows(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, false)
	r.decideByCopies()
	r.send(4 * perSlot)
	r.setStoresAway(true)
	r.a.stopped = [outcome.Sites]bool{false, true, true}
	r.leave(perSlot, true)
	walked := func(slots int) int {
		r.send(slots * perSlot)
		before := r.at[0].Walked()
		r.send(20 * perSlot)
		return r.at[0].Walked() - before
	}
	if short, long := walked(70), walked(200); long > short*3/2 {
		t.Errorf("in 40 s, %d pieces are gone through with a short backlog, and %d with a long one", short, long)
	}
	r.setStoresAway(false)
	r.send(50 * perSlot)
	r.expectAll(0)
}
