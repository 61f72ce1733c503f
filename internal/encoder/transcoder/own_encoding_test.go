package transcoder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

func TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothingUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			by := time.Duration(1500+rand.New(rand.NewPCG(seed, 4)).IntN(3500)) * time.Millisecond * time.Duration(1-2*int(seed%2))
			all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
			a.recoded[2], a.lone[2] = true, timeline.PTSOf(by)
			all.play(18*perSlot, a)
			if said := all.at[2].voter.Status(all.scene(2)).Standings[0]; len(all.at[2].copies[0]) > 0 || !said.Differs {
				t.Errorf("with timestamps %v off, it makes %v, and says %+v", by, all.at[2].complete(0, first), said)
			}
			a.lone[2] = 0
			all.play(12*perSlot, a)
			if whole := all.expectInStep(); slices.Min(whole[2:28]) != 2 || slices.Min(whole[24:28]) != 3 {
				t.Errorf("so many sites made each slot: %v", whole)
			}
		})
	}
}
