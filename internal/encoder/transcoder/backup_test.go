package transcoder_test

import (
	"errors"
	"fmt"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"regexp"
	"slices"
	"testing"
)

// aired returns a letter for each slot from the second on: its input, or a dot unless every site has both tracks from that.
func (all *sites) aired() (letters string) {
	whole := all.expectInStep()
	for slot := 1; slot < len(whole)-1; slot++ {
		pictures, _ := all.at[0].media(all.t, 0, slot)
		if sound, _ := all.at[0].media(all.t, 1, slot); whole[slot] == outcome.Sites && sound.input == pictures.input {
			letters += "AB"[pictures.input:][:1]
		} else {
			letters += "."
		}
	}
	return letters
}

func (all *sites) expectAired(pattern string) {
	all.t.Helper()
	if got := all.aired(); !regexp.MustCompile("^" + pattern + "$").MatchString(got) {
		all.t.Errorf("the slots are %s, want %s", got, pattern)
	}
}

func TestTheBackupCoversAPrimaryThatKeepsLosingPictures(t *testing.T) {
	for every, want := range map[int]string{25: "A+B{12,}A+", 65: "A+[AB]+B{8,}A+", 115: "(A+B+)+A+"} {
		all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
		for all.play(4*perSlot+12, a, b); all.frame < 16*perSlot; all.play(every, a, b) {
			a.loses = 2
		}
		all.play(22*perSlot, a, b)
		all.expectAired(want)
	}
}

func TestTheBackupTakesOverFromAPrimaryThatLacksATrack(t *testing.T) {
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	all.play(4*perSlot+12, a, b)
	a.soundPIDs = nil
	all.play(20*perSlot, a, b)
	all.expectAired("A+B+")
}

func TestTheBackupTakesOverFromAPrimaryThatLosesSoundNowAndThen(t *testing.T) {
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	for all.play(4*perSlot+12, a, b); all.frame < 28*perSlot; all.play(3*perSlot, a, b) {
		a.sound += 4
	}
	all.expectAired(`(A+B)+B{13,}`)
}

func TestTheBackupFillsASlotWhoseDamageOnlyTheDecoderFinds(t *testing.T) {
	for _, frame := range []int{10, 45} { // it is found ten pictures later
		all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
		all.play(4*perSlot+frame, a, b)
		for _, p := range all.at {
			p.ffmpegs[0].paused = true
		}
		all.play(10, a, b)
		for i, p := range all.at {
			p.ffmpegs[0].run.Ended(errors.New("a damaged picture"), all.now(i))
		}
		all.play(5*perSlot, a, b)
		all.expectAired("A+B+A+")
	}
}

func TestAFilledSlotKeepsItsSoundWhereverThePrimaryReturns(t *testing.T) {
	for phase := range 3 { // the keyframe after the loss is so many pictures into slot 4
		all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
		all.play(phase)
		all.play(4*perSlot-18, a, b)
		a.loses, b.stalls = 2, 8 // the backup's path is slower
		all.play(5*perSlot, a, b)
		all.expectAired("A+B+A+")
	}
}

func TestTheBackupFillsThoughALossAndTheNextKeyframeComeBetweenTwoTicks(t *testing.T) {
	for _, keyframe := range []int{4*perSlot + 20, 5*perSlot + 10, 6 * perSlot} {
		for _, burst := range []int{3, 9} {
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			all.play(keyframe+2-burst, a, b)
			all.play(burst, b)
			a.loses = 1
			for range burst {
				a.send(all)
			}
			all.play(4*perSlot, a, b)
			all.expectAired("A+B+A+")
		}
	}
}

func TestTheBackupFillsThoughThePrimaryHasNeverMadeASlot(t *testing.T) {
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	for all.play(32, a, b); all.frame < 3*perSlot; all.play(40, a, b) {
		a.loses = 2
	}
	all.play(5*perSlot, a, b)
	all.expectAired("B+A+")
}

func TestAFaultyPrimaryReturnsIfTheBackupIsFaultyToo(t *testing.T) {
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	a.soundPIDs, b.soundPIDs = nil, nil
	all.play(4*perSlot, a, b)
	a.loses = 2 * perSlot
	all.play(18*perSlot, a, b)
	for slot, want := range map[int]anchor.Input{2: anchor.Primary, 5: anchor.Backup, 12: anchor.Backup, 20: anchor.Primary} {
		if got, complete := all.at[0].media(t, 0, slot); !complete || got.input != want {
			t.Errorf("slot %d is the %s's (complete: %v), want the %s's", slot, got.input, complete, want)
		}
	}
}

// withUnfedTrack returns sites whose ladder has a sound that neither input carries.
func withUnfedTrack(t *testing.T) *sites {
	all := newSites(t, withBackup)
	next, unfed := *all.cfg, all.cfg.Tracks[1]
	unfed.Name, unfed.PID = "commentary", 0x109
	next.Tracks, all.cfg = append(slices.Clone(next.Tracks), unfed), &next
	all.change(asItIs)
	return all
}

func TestTheInputThatLacksFewerTracksAirs(t *testing.T) {
	all, a, b := withUnfedTrack(t), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	all.play(4*perSlot, a, b)
	a.soundPIDs = nil
	all.play(20*perSlot, a, b)
	a.soundPIDs = []byte{1}
	all.play(16*perSlot, a, b)
	all.expectAired("A+B{23,}A+")
}

func TestInputsThatLackAlikeStayAsTheyAreWhicheverStartsFirst(t *testing.T) {
	all, a, b := withUnfedTrack(t), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	all.play(6*perSlot, a)
	all.play(8*perSlot, a, b)
	all.play(4*perSlot, a)
	all.play(8*perSlot, a, b)
	all.expectAired("A+")
}

func TestABackupThatLacksNoMoreCoversAPrimaryThatKeepsLosingPictures(t *testing.T) {
	all, a, b := withUnfedTrack(t), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	for all.play(4*perSlot+12, a, b); all.frame < 16*perSlot; all.play(25, a, b) {
		a.loses = 2
	}
	if got := all.at[0].voter.Decision().Switches; len(got) != 1 {
		t.Errorf("the switches are %v", got)
	}
}

func TestAStreamMayMoveToANewPIDWithAnOverlap(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for track := range 2 {
			all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
			pids := []*[]byte{&a.angles, &a.soundPIDs}[track]
			all.play(3*perSlot, a)
			*pids = append(*pids, 7)
			if all.play(2*perSlot, a); restarts {
				all.restart(0)
			}
			all.play(perSlot+12, a)
			*pids = []byte{7}
			all.play(5*perSlot, a)
			all.expectAired(`A+\.{1,3}AAA+`)
		}
	}
}

func TestABackupThatIsRenumberedOnStandbyOutlastsRestarts(t *testing.T) {
	all := newSites(t, func(f *config.Feed) { withBackup(f); f.Use = config.UseBackup })
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	all.play(6*perSlot, a, b)
	all.change(func(f *config.Feed) { f.Use = "" })
	all.play(8*perSlot, a, b)
	b.programme = 2
	for site := range all.at {
		all.play(perSlot, a, b)
		all.restart(site)
	}
	all.play(3*perSlot, a, b)
	all.play(5*perSlot, b)
	all.expectAired(".*BBB")
}

func TestANewPIDForThePicturesTakesOverWithNoGap(t *testing.T) {
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	a.angles = []byte{0, 7}
	for _, pid := range []uint16{0x207, 0x200} {
		all.play(4*perSlot+7, a)
		next := *all.cfg
		next.Tracks, all.cfg = slices.Clone(next.Tracks), &next
		next.Tracks[0].PID = pid
		all.change(asItIs)
	}
	all.play(4*perSlot, a)
	a.angles = []byte{0}
	all.play(3*perSlot, a)
	all.expectAired("A+")
}

func TestAChangeOfInputThatIsTakenBackCostsNoSlot(t *testing.T) {
	for _, after := range []int{2, 6, 12, 25, 50, 100} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			all, a, b := newSites(t, asItIs), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			all.play(4*perSlot+7, a, b)
			all.change(func(f *config.Feed) { f.Inputs = [3]string{second, second, second} })
			all.play(after, a, b)
			all.change(func(f *config.Feed) { f.Inputs = [3]string{primary, primary, primary} })
			all.play(9*perSlot, a, b)
			all.expectAired("A+B*A+")
		})
	}
}

func TestAFailoverLosesNothingThoughSoundAndPicturesStopInDifferentSlots(t *testing.T) {
	for trail, dies := range map[timeline.PTS]int{15: 8, -10: 46} {
		for _, loses := range []int{3, 9 * perSlot} {
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			a.trail = trail * frameTicks
			all.play(4*perSlot+dies, a, b)
			if a.loses = loses; loses > perSlot {
				a.stalls = loses
			}
			all.play(6*perSlot, a, b)
			all.expectAired("A+B+A*")
		}
	}
}
