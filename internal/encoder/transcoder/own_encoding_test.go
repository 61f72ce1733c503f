package transcoder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// playCompared stands in for the last site's store, which compares the sites' decoded pictures. It returns how many slots that site made in place, and out of it.
func (all *sites) playCompared(slots int, p *playout) (inPlace, outOfPlace int) {
	const decidedAfter = 4
	onTrial := map[int]bool{} // as each slot was finished
	for range slots {
		for range perSlot {
			all.play(1, p)
			for slot := max(all.frame/perSlot-2*decidedAfter, 0); slot <= all.frame/perSlot+decidedAfter; slot++ {
				if _, known := onTrial[slot]; !known && all.at[2].copies[0][first+int64(slot)] != nil {
					onTrial[slot] = all.at[2].voter.IsOnTrial(anchor.Primary)
				}
			}
		}
		slot := all.frame/perSlot - decidedAfter
		others, made := all.at[0].media(all.t, 0, slot)
		switch own, complete := all.at[2].media(all.t, 0, slot); {
		case !made && slot >= 2:
			all.t.Errorf("the others lack slot %d", slot)
		case !made || !complete:
		case (own.from - others.from).Abs() > 2*frameTime:
			if outOfPlace++; !onTrial[slot] {
				all.t.Errorf("slot %d is out of place, and its store takes it", slot)
			}
			all.at[2].unlike++
		default:
			inPlace++
			all.at[2].alike++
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
