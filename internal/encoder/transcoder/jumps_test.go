package transcoder_test

import (
	"fmt"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"slices"
	"testing"
	"time"
)

func TestASiteWhoseTimestampsAloneJumpMakesNothingUntilTheyAreRightAgain(t *testing.T) {
	const s = time.Second
	for _, by := range []time.Duration{5 * s, 1600 * time.Millisecond, 9 * s, -3 * s} {
		for _, restartAfter := range []int{-1, 0, 5 * perSlot} {
			t.Run(fmt.Sprint(by, restartAfter), func(t *testing.T) {
				all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
				all.play(8*perSlot+10, a)
				a.lone[2] = timeline.PTSOf(by)
				for frame := range 14 * perSlot {
					if frame == restartAfter {
						all.restart(2)
					}
					all.play(1, a)
				}
				if status := all.at[2].voter.Status(all.scene(2)); !status.Standings[0].Differs {
					t.Errorf("status says %+v", status.Local)
				}
				a.lone[2] = 0
				all.play(8*perSlot, a)
				if whole := all.expectInStep(); slices.Min(whole[1:]) != 2 || whole[29] != 3 {
					t.Errorf("so many sites made each slot: %v", whole)
				}
			})
		}
	}
}

func TestASiteWithItsOwnEncodingAndTimestampsStaysInStepThroughARestart(t *testing.T) {
	for _, by := range []time.Duration{5 * time.Second, -3 * time.Second} {
		for _, restartAfter := range []int{-1, 0, 5 * perSlot} {
			t.Run(fmt.Sprint(by, restartAfter), func(t *testing.T) {
				all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
				a.recoded[2] = true
				all.play(8*perSlot+10, a)
				a.lone[2] = timeline.PTSOf(by)
				for frame := range 18 * perSlot {
					if frame == restartAfter {
						all.restart(2)
						all.restartStore(2)
					}
					all.play(1, a)
				}
				a.lone[2] = 0
				all.play(8*perSlot, a)
				if whole := all.expectInStep(); slices.Min(whole[1:]) != 2 || whole[33] != 3 {
					t.Errorf("so many sites made each slot: %v", whole)
				}
			})
		}
	}
}

func TestASiteWhoseTimestampsAloneStepIsFoundOut(t *testing.T) {
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.play(8*perSlot, a)
	a.lone[0] = timeline.PTSOf(600 * time.Millisecond)
	all.play(12*perSlot, a)
	if made := all.at[0].complete(0, first); slices.Max(made) > 10 {
		t.Errorf("it made the slots %v", made)
	}
}

func TestSoundFromBeforeAJumpNeverAirsAfterIt(t *testing.T) {
	const ms = time.Millisecond
	for _, by := range []time.Duration{-8400 * ms, -1500 * ms, -600 * ms, -160 * ms, 5000 * ms, time.Hour} {
		for _, trail := range []time.Duration{700 * ms, -400 * ms} {
			for _, at := range []int{40, 50} { // slot 4 starts with a keyframe
				if trail < 0 && by.Abs() < time.Second {
					continue // sound that leads is trimmed by so small a step, and goes on
				}
				t.Run(fmt.Sprint(by, trail, at), func(t *testing.T) {
					all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
					a.trail = timeline.PTS(trail * timeline.PTSRate / time.Second)
					all.play(3*perSlot, a)
					a.jumpIn(at, by)
					all.play(9*perSlot, a)
					if whole := all.expectInStep(); slices.Min(whole[5:11]) != 3 {
						t.Errorf("so many sites made each slot: %v", whole)
					}
				})
			}
		}
	}
}

// A head end that restarts within a group of pictures sends sound at once, and pictures from the next keyframe.
func TestSoundThatJumpsLongBeforeItsPicturesComesBackWithThem(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, -12 * time.Second, -9 * time.Second, time.Hour} {
		for _, pid := range []byte{1, 2} {
			t.Run(fmt.Sprint(by, pid), func(t *testing.T) {
				all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
				all.play(8*perSlot, a)
				a.jumpIn(0, by)
				a.loses, a.soundPIDs = 2*perSlot, []byte{pid}
				all.play(10*perSlot, a)
				if whole := all.expectInStep(); slices.Min(whole[12:17]) != 3 {
					t.Errorf("so many sites made each slot: %v", whole)
				}
			})
		}
	}
}
