package transcoder_test

import (
	"testing"
	"time"

	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// The feed stalls for 4 s and does not catch up. By its old timing, a break is due just after the stall, and before the new anchor.
func TestABreakThatFallsDueJustAfterAStallStartsAtItsPicture(t *testing.T) {
	const stall = 2 * perSlot
	p := newPlayout(anchor.Primary)
	s := newStory(t, asItIs, p)
	event, due := s.announce(p, 4*perSlot-3), s.frame+4*perSlot-3
	s.play(2*perSlot - 5)
	p.stalls = stall
	s.play(10 * perSlot)
	if got := s.listed[event]; len(got) == 1 && got[0] == time.Duration(due)*frameTime {
		openbug.Expect(t, "break-just-after-a-stall-is-early", "is early").Error("the break is early")
		return
	}
	s.expectListed(event, due+stall)
}
