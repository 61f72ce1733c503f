package transcoder_test

import (
	"fmt"
	"testing"

	"lockstep/internal/media/timeline"
)

func TestACopiedTrackComesBackAfterItsKeyframesMove(t *testing.T) {
	t.Parallel()
	for _, keyEvery := range []int{perSlot, perSlot / 2} {
		for _, skipped := range []int{1, 12, 30} {
			t.Run(fmt.Sprintf("keyframes %d apart, and %d pictures skipped", keyEvery, skipped), func(t *testing.T) {
				a, _ := headEnds()
				all := copyingSites(t, asItIs, a)
				a.keyEvery = keyEvery
				// It counts on to its next keyframe.
				all.run(5, 10)
				all.senders = nil
				all.run(5, 10+skipped)
				all.senders, a.ahead, a.shift = []*sender{a}, -skipped, timeline.PTS(skipped*frameTicks)
				all.run(24, 0)
				all.expect(1, 1, 5)
				all.expect(1, 14, 23)
				if got := all.at[0].voter.Decision().Anchors[0]; len(got) != 2 {
					t.Errorf("the anchors are %+v", got)
				}
			})
		}
	}
}

func TestACopiedTrackKeepsItsAnchorThoughEncodersStartAtAKeyframeBetween(t *testing.T) {
	t.Parallel()
	for _, frame := range []int{5, 30} {
		a, _ := headEnds()
		all := copyingSites(t, asItIs, a)
		all.run(5, frame)
		all.restart(0)
		all.restart(1)
		all.run(12, 0)
		all.expect(1, 7, 11)
		if got := all.at[0].voter.Decision().Anchors[0]; len(got) != 1 {
			t.Errorf("the anchors are %+v", got)
		}
	}
}
