package transcoder_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
)

func newStory(t *testing.T, edit func(*config.Feed), inputs ...*playout) *story {
	s := &story{sites: newSites(t, edit), inputs: inputs, listed: map[uint32][]time.Duration{}}
	s.play(6 * perSlot)
	return s
}

// announce has an input cue a break that starts so many pictures on, and returns its event.
func (s *story) announce(p *playout, pictures int) uint32 {
	s.meant = append(s.meant, &meantBreak{by: p, pictures: [2]int{p.picture + pictures}})
	s.say(len(s.meant) - 1)
	return uint32(len(s.meant) - 1)
}

// expectListed demands that an event's break starts once, at about that frame of the story.
func (s *story) expectListed(event uint32, frame int) {
	s.t.Helper()
	if got, want := s.listed[event], time.Duration(frame)*frameTime; len(got) != 1 || (got[0]-want).Abs() > 2*frameTime {
		s.t.Errorf("event %d is listed at %v, want %v", event, got, want)
	}
}

func TestACueBeforeARestartedHeadEndsFirstPictureGoesByItsNewTimestamps(t *testing.T) {
	for _, by := range []time.Duration{-12 * time.Second, 6 * time.Second, -5000 * time.Second} {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			p := newPlayout(anchor.Primary)
			s := newStory(t, asItIs, p)
			p.jumpIn(0, by)
			p.loses = perSlot
			s.play(perSlot - 12)
			event, due := s.announce(p, 4*perSlot), s.frame+4*perSlot
			s.play(9 * perSlot)
			s.expectListed(event, due)
		})
	}
}

func TestTheBackupsCuesCountInTheSegmentThatItFillsAtAFailover(t *testing.T) {
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	s.play(5)
	s.inputs = []*playout{b}
	s.play(5)
	event, due := s.announce(b, 5), s.frame+5
	s.play(4 * perSlot)
	s.expectListed(event, due)
}

func TestABreakDoesNotOutliveItsProgrammeWhenTheInputIsChanged(t *testing.T) {
	for _, swaps := range []bool{false, true} {
		a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
		s := newStory(t, map[bool]func(*config.Feed){false: asItIs, true: withBackup}[swaps], a, b)
		old, next, due := s.announce(a, 6*perSlot), s.announce(b, 7*perSlot), s.frame+7*perSlot
		s.play(10)
		s.change(func(f *config.Feed) {
			if swaps {
				f.Backups = f.Inputs
			}
			f.Inputs = [3]string{second, second, second}
		})
		if s.play(9 * perSlot); len(s.listed[old]) > 0 {
			t.Errorf("with a swap %v, the old programme's break is listed at %v", swaps, s.listed[old])
		}
		if swaps {
			s.expectListed(next, due)
		}
	}
}

func TestOneSitesChangeOfInputWithdrawsNoBreak(t *testing.T) {
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, asItIs, a, b)
	event, due := s.announce(a, 8*perSlot), s.frame+8*perSlot
	s.play(10)
	s.change(func(f *config.Feed) { f.Inputs[2] = second })
	s.play(10 * perSlot)
	s.expectListed(event, due)
}

func TestOnlyThePrimarysCuesCountInASegmentThatTheBackupFillsWithNoSwitch(t *testing.T) {
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	s.play(5)
	a.loses = 10
	event := s.announce(b, 5)
	s.play(perSlot)
	next, nextDue := s.announce(a, 5), s.frame+5
	s.play(4 * perSlot)
	s.expectAired("A{5}BA+")
	if s.expectListed(next, nextDue); len(s.listed[event]) > 0 {
		t.Errorf("the backup's break is listed at %v", s.listed[event])
	}
}

func TestABackupWithBreaksOfItsOwnDoesNotSpeakForThePrimary(t *testing.T) {
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	s.announce(b, perSlot)
	s.play(4*perSlot + 5)
	a.loses = 10
	s.announce(b, 3*perSlot)
	if s.play(6 * perSlot); len(s.listed) > 0 {
		t.Errorf("these are listed: %v", s.listed)
	}
}

// One that falls due in the stall is listed on the gap, as it would have to be after a loss.
func TestABreakEndsAtItsPictureThoughItsFeedStalls(t *testing.T) {
	const stall, lasts = 3 * perSlot, 10 * perSlot
	for _, stallsAfter := range []int{-2 * perSlot, -10, 2 * perSlot} {
		p := newPlayout(anchor.Primary)
		s := newStory(t, asItIs, p)
		due := p.picture + 3*perSlot
		p.sections = [][]byte{scte35.Insert(scte35.Action{Duration: lasts * frameTicks}, p.stamp(timeline.PTS(due*frameTicks)))}
		s.play(3*perSlot + stallsAfter)
		p.stalls = stall
		s.play(20 * perSlot)
		shown := s.showings(anchor.Primary)[due+lasts]
		if len(s.closed) != 1 || len(shown) != 1 || (s.closed[0].End-s.cfg.Segment.Times(first)-shown[0]).Abs() >= frameTime {
			t.Errorf("with a stall %d pictures into it, the break is %+v, and its last picture airs at %v", stallsAfter, s.closed, shown)
		}
		if s.expectListed(0, due); !strings.Contains(s.at[0].log.String(), "stalled in an ad break") {
			t.Errorf("with a stall %d pictures into it, the encoder logs nothing", stallsAfter)
		}
	}
}

func TestAStoreThatRestartsRemembersFromWhenTheBackupFilled(t *testing.T) {
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	s.play(5)
	s.inputs = []*playout{b}
	s.play(2 * perSlot)
	s.restartStore(0)
	if got := cue.TurnsOf(s.cfg, &s.at[0].voter); len(got) != 1 || got[0].From != s.cfg.Segment.Times(first+6) {
		t.Errorf("its turns are %v", got)
	}
}

func TestAStallOfTheInputThatHasLeftTheAirLengthensNoBreak(t *testing.T) {
	const lasts = 8 * perSlot
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	due := a.picture + 3*perSlot
	for _, p := range s.inputs {
		p.sections = [][]byte{scte35.Insert(scte35.Action{Duration: lasts * frameTicks}, p.stamp(timeline.PTS(due*frameTicks)))}
	}
	s.play(5 * perSlot)
	a.stalls = 3 * perSlot
	if s.play(14 * perSlot); len(s.closed) != 1 || s.closed[0].End > s.closed[0].Start+lasts*frameTime {
		t.Errorf("the breaks are %+v", s.closed)
	}
}

// The restored cue is in doubt until pictures come again, so the second cancel follows the first with nothing stated between.
func TestACueThatIsCancelledTwiceDuringAStallStaysCancelled(t *testing.T) {
	p := newPlayout(anchor.Primary)
	s := newStory(t, asItIs, p)
	p.stalls = 80
	s.play(10)
	event := s.announce(p, 5*perSlot)
	for range 3 {
		s.meant[event].cancelled = !s.meant[event].cancelled
		s.say(int(event))
	}
	if s.play(12 * perSlot); len(s.listed) > 0 {
		t.Errorf("these are listed: %v", s.listed)
	}
}
