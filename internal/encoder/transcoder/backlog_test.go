package transcoder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

func TestAJumpWhileTheVotersAreApartLosesNoSlot(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
			all.play(4*perSlot, a)
			all.cutOff = true
			a.jumpIn(0, []time.Duration{time.Hour, -8400 * time.Millisecond}[random.IntN(2)])
			all.play(7*perSlot+5, a)
			a.loses = random.IntN(2)
			lossy := a.loses > 0
			all.play(random.IntN(25*perSlot), a)
			all.cutOff = false
			most := 0
			for range 5 * perSlot {
				all.play(1, a)
				most = max(most, len(all.at[0].ffmpegs))
			}
			whole := all.expectInStep()
			for slot := 5; slot < len(whole)-1; slot++ {
				if want := map[bool]int{false: outcome.Sites}[lossy && slot == 11]; whole[slot] != want {
					t.Errorf("%d sites made slot %d, want %d", whole[slot], slot, want)
				}
			}
			if most > 4 {
				t.Errorf("a site ran %d ffmpegs at once for its two lanes", most)
			}
		})
	}
}
