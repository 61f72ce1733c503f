package transcoder_test

import (
	"testing"

	"lockstep/internal/protocol/anchor"
)

// The backup announces three breaks of its own, the first and last in drop-outs. The primary is on air when each is due.
func TestABackupsOwnFirstBreakDoesNotAirOverThePrimary(t *testing.T) {
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	s.play(5)
	for _, lost := range []int{10, 0, 10} {
		a.loses = lost
		s.announce(b, 3*perSlot)
		s.play(6 * perSlot)
	}
	s.expectAired("A+BA{11}BA+")
	for event, at := range s.listed {
		t.Errorf("the backup's break %d is listed at %v", event, at)
	}
}
