package transcoder_test

import (
	"fmt"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

func TestACopiedTrackComesBackAfterItsKeyframesMove(t *testing.T) {
	t.Parallel()
	for _, keyEvery := range []int{perSlot, perSlot / 2} {
		for _, skipped := range []int{1, 12, 30, 65} {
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
				for i, p := range all.at {
					for slot := range int64(23) {
						if slot > 0 && p.copies[0][first+slot] == nil {
							t.Errorf("site %d lacks slot %d", i, slot)
						}
					}
					if len(p.ffmpegs) != 2 {
						t.Errorf("site %d ends with %d ffmpegs", i, len(p.ffmpegs))
					}
				}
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

func TestACopiedTrackHasTheSlotInWhichItsSenderLeaves(t *testing.T) {
	const left = 5*perSlot + 30
	a, _ := headEnds()
	all := copyingSites(t, asItIs, a)
	all.run(0, left)
	for i, p := range all.at {
		p.End(p.Addresses()[0], all.now(i))
	}
	a.stop(true)
	all.run(8, 0)
	all.expect(1, 1, 5)
	lost := openbug.Expect(t, "copied-track-loses-its-last-segment", "is not aired")
	if !all.at[0].aired()[left-2] {
		lost.Errorf("picture %d is not aired", left-2)
	}
}
