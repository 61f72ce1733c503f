package transcoder_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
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

// The sender leaves in slot 5. Each site makes that live, or from its delay line, or from its disk.
func TestACopiedTrackHasTheSlotInWhichItsSenderLeaves(t *testing.T) {
	t.Parallel()
	starve := func(all *sites, is bool) {
		for _, p := range all.at {
			for _, c := range p.ffmpegs {
				c.paused = is && !c.killed
			}
		}
	}
	for _, way := range []string{"live", "jump", "starved", "stores away briefly", "stores away"} {
		for _, frames := range []int{2, 30, perSlot} {
			for _, skipped := range []int{0, 1} {
				t.Run(fmt.Sprintf("%s, %d frames in, %d skipped", way, frames, skipped), func(t *testing.T) {
					const skipsAt = 4*perSlot + 40
					a, _ := headEnds()
					all, left := copyingSites(t, asItIs, a), 5*perSlot+frames
					all.decideByCopies()
					all.run(3, 0)
					starve(all, way == "starved")
					if strings.HasPrefix(way, "stores") {
						all.down = [outcome.Sites]bool{true, true, true}
						all.run(3, 10)
						a.shift += timeline.PTSOf(time.Hour)
					}
					all.run(0, skipsAt)
					all.senders = nil
					all.run(0, skipsAt+skipped)
					all.senders = []*sender{a}
					all.run(0, left)
					if way == "jump" {
						a.shift += timeline.PTSOf(time.Hour)
					} else {
						a.stop(true)
						for i, p := range all.at {
							p.End(p.Addresses()[0], all.now(i))
						}
					}
					all.run(map[bool]int{true: 8, false: 20}[way == "stores away briefly"], 0)
					starve(all, false)
					all.down = [outcome.Sites]bool{}
					all.run(40, 0)
					for i, p := range all.at {
						aired := p.aired()
						for picture := 4 * perSlot; picture < left-1; picture++ {
							if !aired[picture] && picture != skipsAt {
								t.Fatalf("site %d has not aired picture %d of %d\n%s", i, picture, left, &p.log)
							}
						}
					}
				})
			}
		}
	}
}
