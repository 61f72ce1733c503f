package transcoder_test

import (
	"testing"

	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// The primary loses a few pictures early in a slot. Once it is whole again, the backup announces a break of its own for later in that slot.
func TestALossOfPicturesStartsNoBreakOfTheBackupsOwn(t *testing.T) {
	t.Parallel()
	a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	s := newStory(t, withBackup, a, b)
	s.play(5)
	a.loses = 3
	s.play(12)
	due := s.frame + 12
	event := s.announce(b, 12)
	s.play(6 * perSlot)
	if s.expectAired("A+BA+"); len(s.listed) > 0 {
		s.expectListed(event, due)
		openbug.Expect(t, "filled-slot-starts-the-backups-break", "is listed").Error("the backup's own break is listed")
	}
}
