package transcoder_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

func TestASiteWithItsOwnEncodingAndTimestampsStaysInStepThroughARestart(t *testing.T) {
	const by = 5 * time.Second
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	a.recoded[2] = true
	all.play(8*perSlot+10, a)
	a.lone[2] = timeline.PTSOf(by)
	all.play(5*perSlot, a)
	all.expectInStep()
	all.restart(2)
	all.play(20*perSlot, a)
	for slot := range all.frame / perSlot {
		others, made := all.at[0].media(t, 0, slot)
		own, complete := all.at[2].media(t, 0, slot)
		switch off := (own.from - others.from).Abs(); {
		case !made || !complete:
		case off > by+2*frameTime:
			t.Errorf("slot %d is off by %v, which is more than the timestamps are", slot, off)
		case off > 2*frameTime:
			openbug.Expect(t, "recoded-site-out-of-place", "out of place").Errorf("its copy of slot %d is %v out of place", slot, off)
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

func TestTheInputThatLacksFewerTracksAirs(t *testing.T) {
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	next, unfed := *all.cfg, all.cfg.Tracks[1]
	unfed.Name, unfed.PID = "commentary", 0x109
	next.Tracks, all.cfg = append(slices.Clone(next.Tracks), unfed), &next
	all.change(asItIs)
	all.play(4*perSlot, a, b)
	a.soundPIDs = nil
	all.play(16*perSlot, a, b)

	if _, complete := all.at[0].media(t, 1, 2); !complete {
		t.Fatal("there was no sound to begin with")
	}
	for slot := 2; slot <= 18; slot++ {
		if _, complete := all.at[0].media(t, 0, slot); !complete {
			t.Errorf("slot %d has no pictures", slot)
		}
	}
	if _, complete := all.at[0].media(t, 1, 18); !complete {
		openbug.Expect(t, "faulty-inputs-are-not-compared", "the backup has it").Errorf("the sound is a gap, though the backup has it")
	}
}
