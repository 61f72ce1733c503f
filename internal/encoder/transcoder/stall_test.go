package transcoder_test

import (
	"fmt"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// holdUp has nothing arrive for so many frames, and then has the feed catch up at so many times its pace.
func (all *sites) holdUp(p *playout, frames, pace int) {
	for all.play(frames); p.picture < all.frame; all.play(1) {
		for range min(pace, all.frame+1-p.picture) {
			p.send(all)
		}
	}
}

func TestAFeedThatIsHeldUpLosesNothingThatThenArrives(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ at, lasts, pace int }{{5, 60, 50}, {19, 75, 3}, {49, 52, 3}, {30, 400, 8}, {0, 1000, 50}} {
		for _, trail := range []timeline.PTS{0, 10 * frameTicks, -10 * frameTicks} {
			t.Run(fmt.Sprint(c, trail), func(t *testing.T) {
				all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
				a.trail = trail
				all.play(3*perSlot+c.at, a)
				for range 2 {
					all.holdUp(a, c.lasts, c.pace)
				}
				all.play(2*perSlot, a)
				if whole := all.expectInStep(); slices.Min(whole[1:len(whole)-1]) != outcome.Sites {
					t.Errorf("so many sites made each slot: %v\n%s", whole, &all.at[0].log)
				}
			})
		}
	}
}

func TestMissingPicturesLeaveTheSoundWhole(t *testing.T) {
	t.Parallel()
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.play(2*perSlot+7, a)
	for _, lost := range []int{1, 1, 3, 20, 40, 120, 1} {
		a.loses = lost
		all.play(lost+33, a)
	}
	all.play(2*perSlot, a)
	all.expectInStep()
	for slot := 1; slot < all.frame/perSlot-1; slot++ {
		if _, complete := all.at[0].media(t, 1, slot); !complete {
			t.Errorf("slot %d has no sound", slot)
		}
	}
	if _, complete := all.at[0].media(t, 0, 2); complete {
		t.Error("a slot that lacks a picture is complete")
	}
}
