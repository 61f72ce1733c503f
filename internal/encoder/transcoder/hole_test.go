package transcoder_test

import (
	"bytes"
	"fmt"
	"testing"

	"lockstep/internal/plan/config"
)

func TestALongHoleCostsNoPictureOrSoundBesideIt(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"encoded", "copied", "in parts"} {
		for _, hole := range []int{185, 195, 385} { // the picture after it is a keyframe, or not
			t.Run(fmt.Sprint(kind, hole), func(t *testing.T) {
				t.Parallel()
				r := newReconnects(t, kind == "copied")
				switch kind {
				case "in parts":
					r = reconnectsIn(t, inTwoParts)
				case "encoded":
					r.a.keyEvery = 25
				}
				r.send(4*perSlot + 15 + hole/300*25)
				r.senders = nil
				r.run(0, r.frame+hole)
				r.senders = []*sender{r.a}
				r.send(10 * perSlot)
				r.expectAllWithSound()
			})
		}
	}
}

func TestAnUplinkThatDiesWithoutAWordKeepsItsLastSound(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		r := newReconnects(t, copies)
		r.send(4*perSlot + 40)
		r.senders = nil
		r.run(0, r.frame+2*perSlot)
		r.leave(0, true)
		r.send(6 * perSlot)
		r.expectAllWithSound()
	}
}

func TestTwoUplinksThatEndTogetherKeepTheirLastSegment(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		for _, backupLasts := range []int{-10, -1, 0, 1, 5, 30} { // so many frames longer
			t.Run(fmt.Sprint(copies, backupLasts), func(t *testing.T) {
				t.Parallel()
				a, b := headEnds()
				all := newSites(t, func(f *config.Feed) { withBackup(f); conceals(f) }, a, b)
				if copies {
					all = copyingSites(t, withBackup, a, b)
				}
				const left = 5*perSlot + 15
				for frame := left - 10; frame <= left+30; frame++ {
					all.run(0, frame)
					for input, endsAt := range []int{left, left + backupLasts} {
						for i := 0; i < len(all.at) && frame == endsAt; i++ {
							all.senders[input].stop(true)
							all.at[i].End(all.at[i].Addresses()[input], all.now(i))
						}
					}
				}
				all.run(10, 0)
				for i, p := range all.at {
					sound := p.copies[1][first+5]
					if p.copies[0][first+5] == nil || sound == nil {
						t.Fatalf("site %d has not made the last segment\n%s", i, &p.log)
					}
					from := a
					if backupLasts == 30 {
						from = b
					}
					if !bytes.HasSuffix(sound[len(sound)-1], from.sounds[:1]) {
						t.Errorf("site %d has the sound %x", i, sound[len(sound)-1])
					}
				}
			})
		}
	}
}

// A recording has none of a segment that lacks a part.
func TestTwoUplinksThatBeginTogetherFillTheirFirstSegment(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		for _, backupLater := range []int{-12, -2, 0, 2, 12} {
			t.Run(fmt.Sprint(returns, backupLater), func(t *testing.T) {
				t.Parallel()
				a, b := headEnds()
				all := newSites(t, func(f *config.Feed) { withBackup(f); conceals(f) }, a, b)
				edited := *all.cfg
				edited.Parts, all.cfg = 2, &edited
				all.change(conceals)
				if returns {
					all.run(3, 10)
				}
				for input, s := range all.senders {
					s.stop(true)
					for i := 0; i < len(all.at) && returns; i++ {
						all.at[i].End(all.at[i].Addresses()[input], all.now(i))
					}
				}
				const begins = 9*perSlot + 20
				for frame := begins - 12; frame <= begins+12; frame++ {
					all.run(0, frame)
					for input, at := range []int{begins, begins + backupLater} {
						if s := all.senders[input]; frame == at {
							s.ahead = 1000 - frame
							s.stop(false)
						}
					}
				}
				all.run(14, 0)
				for i, p := range all.at {
					for track, copies := range p.copies[:2] {
						if copies[first+8] == nil || copies[first+9] == nil {
							t.Fatalf("site %d has only the parts %v of track %d\n%s", i, p.complete(track, first), track, &p.log)
						}
					}
				}
			})
		}
	}
}
