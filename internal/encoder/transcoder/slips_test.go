package transcoder_test

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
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
	if lacked > 0 {
		t.Errorf("%d pictures are not aired", lacked)
	}
}

// Whatever reorders or frames pictures holds the last before a hole until the first after it comes.
func TestALongHoleCostsAConcealingFeedNoOtherPicture(t *testing.T) {
	t.Parallel()
	const from = 5*perSlot + 5
	for _, hole := range []int{30, 65, 110} {
		for _, held := range []int{1, 3} {
			t.Run(fmt.Sprintf("%d missing, and %d held", hole, held), func(t *testing.T) {
				a, _ := headEnds()
				a.keyEvery = perSlot
				all := newSites(t, func(f *config.Feed) { f.Conceal = true }, a)
				all.run(0, from)
				all.senders = nil
				all.run(0, from+hole)
				all.senders, a.ahead = []*sender{a}, -hole
				all.run(0, from+hole+held)
				a.ahead = 0
				all.run(12, 10)
				all.expect(1, 1, 5)
				all.expect(1, 9, 11)
				for i, p := range all.at {
					aired := p.aired()
					for picture := 4 * perSlot; picture < 10*perSlot; picture++ {
						if wasSent := picture < from+held || picture >= from+held+hole; wasSent && !aired[picture] {
							t.Fatalf("site %d does not air picture %d", i, picture)
						}
					}
				}
			})
		}
	}
}

func TestAShortJumpOfAConcealingFeedIsNoHole(t *testing.T) {
	a, _ := headEnds()
	all := newSites(t, func(f *config.Feed) { f.Conceal = true }, a)
	all.run(4, 10)
	a.shift += timeline.PTSOf(3 * time.Second)
	all.run(9, 10)
	all.expect(1, 6, 9)
	if got := all.at[0].shown(t, 8).shift; max(got, -got) > 2 {
		t.Errorf("the channel moved by %d pictures", got)
	}
}
