package transcoder_test

import (
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestALateFeedThatDoesNotConcealLosesNoPicture(t *testing.T) {
	const stalled, late = 5*perSlot + 5, 75
	a, _ := headEnds()
	all := newSites(t, asItIs, a)
	all.run(0, stalled)
	all.senders = nil
	all.run(0, stalled+late)
	all.senders, a.ahead = []*sender{a}, -late
	all.run(14, 10)
	all.expect(1, 1, 5)
	all.expect(1, 11, 13)
	aired, lacked := all.at[0].aired(), 0
	for picture := 4 * perSlot; picture < 10*perSlot; picture++ {
		if !aired[picture] {
			lacked++
		}
	}
	lost := openbug.Expect(t, "late-feed-loses-pictures", "are not aired")
	if lacked > 0 {
		lost.Errorf("%d pictures are not aired", lacked)
	}
}

// Whatever reorders or frames pictures holds the last before a hole until the first after it comes.
func TestALongHoleCostsAConcealingFeedNoPictureAfterIt(t *testing.T) {
	const held, hole = 5*perSlot + 5, 65
	a, _ := headEnds()
	a.keyEvery = perSlot
	all := newSites(t, func(f *config.Feed) { f.Conceal = true }, a)
	all.run(0, held)
	all.senders = nil
	all.run(0, held+hole)
	all.senders, a.ahead = []*sender{a}, -hole
	all.run(0, held+hole+1)
	a.ahead = 0
	all.run(12, 10)
	all.expect(1, 1, 5)
	all.expect(1, 9, 11)
	lost := openbug.Expect(t, "long-hole-passes-for-a-jump", "is not aired")
	if next := held + hole + 5; !all.at[0].aired()[next] {
		lost.Errorf("picture %d is not aired", next)
	}
}
