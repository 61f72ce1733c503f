package transcoder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

func TestAFeedThatLacksAnAnchorWhileStoresAreDownLosesNoSlot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		oneStays, paused, restarts bool
		stoppedFor                 int // slots
	}{
		"a jump":                               {},
		"a jump, with stores paused":           {paused: true},
		"a jump and a stop":                    {stoppedFor: 3},
		"a jump and a stop at a lone site":     {oneStays: true, stoppedFor: 3},
		"a jump and a long stop":               {oneStays: true, stoppedFor: 15},
		"a restart of the encoders":            {restarts: true},
		"a restart of the encoders and a stop": {restarts: true, stoppedFor: 3},
	} {
		t.Run(name, func(t *testing.T) {
			all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
			all.play(4*perSlot, a)
			all.down = [outcome.Sites]bool{!c.oneStays, true, true}
			all.play(2*perSlot, a)
			if c.restarts {
				for i := range all.at {
					all.restart(i)
				}
			} else {
				a.jumpIn(0, time.Hour)
			}
			all.play(14*perSlot+5, a)
			all.play(c.stoppedFor * perSlot)
			for i, down := range all.down {
				if down && !c.paused {
					all.restartStore(i)
				}
				all.down[i] = false
			}
			// The stores meet before any hears its encoder.
			for from, p := range all.at {
				for to, message := range p.voter.Step(all.scene(from)).Tell {
					if message != nil {
						all.at[to].voter.Hear(outcome.Site(from), message, all.scene(to))
					}
				}
			}
			if c.stoppedFor > 0 {
				a.stalls = 5 * perSlot
			}
			all.play(5*perSlot, a)
			if whole := all.expectInStep(); slices.Min(whole[7:20]) != outcome.Sites {
				t.Errorf("so many sites made each slot: %v, want all from slot 7 to 19", whole)
			}
		})
	}
}

func TestAnEncoderThatRestartsKeepsTheFeedThatWaitedForAnAnchor(t *testing.T) {
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.play(4*perSlot, a)
	all.down[0] = true
	for range 2 {
		all.restart(0)
		all.play(8*perSlot, a)
	}
	all.down[0] = false
	all.play(5*perSlot, a)
	// The second restart is a crash, which loses the piece that was open.
	if whole := all.expectInStep(); slices.Min(slices.Concat(whole[5:11], whole[13:24])) != outcome.Sites {
		t.Errorf("so many sites made each slot: %v", whole)
	}
}
