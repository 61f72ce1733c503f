package transcoder_test

import (
	"fmt"
	"testing"

	"lockstep/internal/protocol/anchor"
)

// trickle plays some slots in which one input brings only so many percent of its frames' worth, and loses none.
func (all *sites) trickle(slots, percent int, slow *playout, others ...*playout) {
	for frame := range slots * perSlot {
		if (frame+1)*percent/100 > frame*percent/100 {
			slow.send(all)
		}
		all.play(1, others...)
	}
}

func TestAPrimaryThatKeepsFallingBehindGivesWayToTheBackup(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{5, 20, 50, 80, 90} {
		for _, into := range []int{3, 20, 42} {
			t.Run(fmt.Sprint(percent, into), func(t *testing.T) {
				t.Parallel()
				all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
				all.play(4*perSlot+into, a, b)
				all.trickle(16, percent, a, b)
				all.expectAired("A+B{4,}")
			})
		}
	}
}

func TestACongestedPrimaryReturnsOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	all.play(4*perSlot, a, b)
	all.trickle(12, 50, a, b)
	if said := all.at[0].voter.Status(all.scene(0)).Standings[0]; said.Behind == 0 {
		t.Errorf("status says %+v", said)
	}
	all.play(6*perSlot, a, a, b)
	all.play(14*perSlot, a, b)
	all.expectAired("A+B{20,}A+")
}

func TestACongestedBackupTakesNoSlot(t *testing.T) {
	t.Parallel()
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	all.play(4*perSlot, a, b)
	all.trickle(4, 20, b, a)
	a.loses = 2 * perSlot
	all.trickle(8, 20, b, a)
	all.expectAired(`A+\.+A+`)
}

// Whatever holds both up, such as the encoders' own host, is no reason to switch.
func TestInputsThatFallBehindTogetherDoNotSwitch(t *testing.T) {
	t.Parallel()
	expectNoSwitch := func(all *sites) {
		if switches := all.at[0].voter.Decision().Switches; len(switches) > 0 {
			all.t.Errorf("the switches are %v", switches)
		}
	}
	for _, frames := range [][2]int{{38, 36}, {40, 39}, {45, 42}, {52, 48}, {75, 73}} {
		t.Run(fmt.Sprint("a stall of ", frames), func(t *testing.T) {
			t.Parallel()
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			all.play(4*perSlot, a, b)
			a.stalls, b.stalls = frames[0], frames[1]
			all.play(14*perSlot, a, b)
			expectNoSwitch(all)
		})
	}
	for _, percent := range []int{20, 50, 80, 90} {
		t.Run(fmt.Sprint(percent, " percent"), func(t *testing.T) {
			t.Parallel()
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			all.play(4*perSlot, a, b)
			a.stalls = 1
			for frame := range 30 * perSlot {
				if (frame+1)*percent/100 > frame*percent/100 {
					a.send(all)
					b.send(all)
				}
				all.play(1)
			}
			expectNoSwitch(all)
		})
	}
}
