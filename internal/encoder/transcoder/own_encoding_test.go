package transcoder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// playCompared stands in for the last site's store, which compares the sites' decoded pictures. It returns how many slots that site made in place, and out of it.
func (all *sites) playCompared(slots int, p *playout) (inPlace, outOfPlace int) {
	const decidedAfter = 4
	for range slots {
		all.play(perSlot, p)
		slot := all.frame/perSlot - decidedAfter
		others, made := all.at[0].media(all.t, 0, slot)
		switch own, complete := all.at[2].media(all.t, 0, slot); {
		case !made && slot >= 2:
			all.t.Errorf("the others lack slot %d", slot)
		case !made || !complete:
		case (own.from - others.from).Abs() > 2*frameTime:
			outOfPlace++
			all.at[2].unlike++
		default:
			inPlace++
		}
	}
	return inPlace, outOfPlace
}

func TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothingOnceItsPicturesAreCompared(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			by := time.Duration(1500+rand.New(rand.NewPCG(seed, 4)).IntN(3500)) * time.Millisecond * time.Duration(1-2*int(seed%2))
			all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
			a.recoded[2], a.lone[2] = true, timeline.PTSOf(by)
			if _, outOfPlace := all.playCompared(18, a); outOfPlace > 8 {
				t.Errorf("it makes %d slots before it is refused", outOfPlace)
			} else if outOfPlace > 0 {
				openbug.Expect(t, "own-encoding-airs-before-it-is-compared", "out of place").Errorf("%d slots are out of place", outOfPlace)
			}
			if _, outOfPlace := all.playCompared(15, a); outOfPlace > 0 || !all.at[2].voter.Status(all.scene(2)).Standings[0].Differs {
				t.Errorf("with timestamps %v off, it still makes %d slots, and says %+v", by, outOfPlace, all.at[2].voter.Status(all.scene(2)))
			}
			a.lone[2] = 0
			if inPlace, outOfPlace := all.playCompared(12, a); inPlace < 3 || outOfPlace > 0 {
				t.Errorf("once repaired, it makes %d slots in place and %d out of it", inPlace, outOfPlace)
			}
		})
	}
}
