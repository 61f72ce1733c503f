package transcoder_test

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

func TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothing(t *testing.T) {
	const by = 5 * time.Second
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	a.recoded[2], a.lone[2] = true, timeline.PTSOf(-by)
	all.play(16*perSlot, a)
	for slot := 2; slot < 14; slot++ {
		others, made := all.at[0].media(t, 0, slot)
		own, complete := all.at[2].media(t, 0, slot)
		switch off := (own.from - others.from).Abs(); {
		case !made:
			t.Errorf("the others lack slot %d", slot)
		case !complete:
		case off > by+2*frameTime:
			t.Errorf("slot %d is off by %v, which is more than the timestamps are", slot, off)
		case off > 2*frameTime:
			openbug.Expect(t, "own-encoding-stamped-wrong-from-the-start", "out of place").Errorf("its copy of slot %d is %v out of place", slot, off)
		}
	}
}

func TestABreakThatFallsDueInAStallStartsAtItsPicture(t *testing.T) {
	const stall = 3 * perSlot
	p := newPlayout(anchor.Primary)
	s := &story{sites: newSites(t, asItIs), inputs: []*playout{p}, listed: map[uint32][]time.Duration{}}
	s.play(6 * perSlot)
	due := p.picture + 3*perSlot
	s.meant = []*meantBreak{{by: p, pictures: [2]int{due}}}
	s.say(0)
	s.play(3*perSlot - 10)
	p.stalls = stall
	s.play(12 * perSlot)

	// The picture itself is in the slot that the stall has cut short, so a later one dates it.
	const later = 4 * perSlot
	listed, shown := s.listed[0], s.showings(anchor.Primary)[due+later]
	if len(listed) != 1 || len(shown) != 1 {
		t.Fatalf("the break is listed at %v, and the later picture airs at %v", listed, shown)
	}
	if early := shown[0] - later*frameTime - listed[0]; early.Abs() > (stall+2)*frameTime {
		t.Errorf("the break is off by %v, which is more than the stall", early)
	} else if early.Abs() >= frameTime {
		openbug.Expect(t, "break-due-in-a-stall", "before its picture").Errorf("the break starts %v before its picture", early)
	}
}

func TestAJumpWhileTheVotersAreApartLosesNoSlot(t *testing.T) {
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.play(4*perSlot, a)
	all.cutOff = true
	a.jumpIn(0, time.Hour)
	all.play(12*perSlot, a)
	all.cutOff = false
	all.play(5*perSlot, a)
	for slot, sites := range all.expectInStep()[:19] {
		if sites == 0 && 4 < slot && slot < 12 {
			openbug.Expect(t, "unanchored-input-is-dropped", "no site made").Errorf("no site made slot %d", slot)
		} else if sites == 0 && slot >= 12 {
			t.Errorf("slot %d is lost, though it is in the last 12 s", slot)
		}
	}
}
