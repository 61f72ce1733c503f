package transcoder_test

import (
	"fmt"
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// The primary loses 0.12 s of sound early in a slot. A break is announced after that, and is due later in the slot.
func TestALossOfSoundStartsNoBreakOfTheBackupsOwn(t *testing.T) {
	t.Parallel()
	for _, isShared := range []bool{false, true} {
		for _, notice := range []int{1, 12, 25, 36} {
			t.Run(fmt.Sprint(isShared, notice), func(t *testing.T) {
				a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
				s := newStory(t, withBackup, a, b)
				s.play(5)
				a.mute = true
				s.play(3)
				a.mute = false
				s.play(3)
				slot, due := s.frame/perSlot, s.frame+notice
				if s.announce(b, notice); isShared {
					s.announce(a, notice)
				}
				s.play(6 * perSlot)
				if _, complete := s.at[0].media(t, 0, slot); !complete {
					t.Error("the slot has no pictures")
				}
				if !isShared {
					if s.expectAired("A+BA+"); len(s.listed) > 0 {
						t.Errorf("these are listed: %v", s.listed)
					}
					return
				}
				if s.expectAired("A+BA+"); len(s.listed) != 1 {
					t.Errorf("these are listed: %v", s.listed)
				}
				for event := range s.listed {
					s.expectListed(event, due)
				}
			})
		}
	}
}

// The primary loses 0.12 s of sound, and then all its packets, and the backup starts a break. That airs only if the drop-out ends in a failover.
func TestADropOutAfterALossOfSoundIsFilled(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{20, 38, 100} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			s := newStory(t, withBackup, a, b)
			s.play(12)
			a.mute = true
			s.play(3)
			a.mute = false
			s.play(7)
			a.loses = lost
			s.play(3)
			slot := s.frame / perSlot
			s.announce(b, 1)
			s.play(6 * perSlot)
			for track := range s.cfg.Tracks {
				if _, complete := s.at[0].media(t, track, slot); !complete {
					t.Errorf("track %d of the slot is not complete", track)
				}
			}
			if s.expectAired("A+B+A*"); (len(s.listed) == 1) != (len(s.at[0].voter.Decision().Switches) > 0) {
				t.Errorf("these are listed: %v", s.listed)
			}
		})
	}
}

// The primary loses a few pictures early in a slot. Once it is whole again, the backup announces a break of its own for later in that slot.
func TestALossOfPicturesStartsNoBreakOfTheBackupsOwn(t *testing.T) {
	t.Parallel()
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	s.play(5)
	a.loses = 3
	s.play(12)
	s.announce(b, 12)
	s.play(6 * perSlot)
	if s.expectAired("A+BA+"); len(s.listed) > 0 {
		t.Errorf("these are listed: %v", s.listed)
	}
}

// Each input has a short break of its own just around a switch, and the two are of one length.
func TestABreakOfTheInputOnAirIsNotDisplacedByTheOthers(t *testing.T) {
	t.Parallel()
	for name, backupsAt := range map[string]int{"the backup's is off air": -15, "both are on air": 2} {
		t.Run(name, func(t *testing.T) {
			a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			s := newStory(t, withBackup, a, b)
			s.change(func(f *config.Feed) { f.Use = config.UseBackup })
			s.play(perSlot)
			turn := int(s.at[0].voter.Decision().Switches[0].From-first) * perSlot
			primarys, backups := s.announce(a, turn-5-s.frame), s.announce(b, turn+backupsAt-s.frame)
			s.play(6 * perSlot)
			if s.expectListed(primarys, turn-5); backupsAt >= 0 {
				s.expectListed(backups, turn+backupsAt)
			} else if len(s.listed[backups]) > 0 {
				t.Errorf("the backup's break is listed at %v", s.listed[backups])
			}
		})
	}
}
