package transcoder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// loseSound has an input send none for so many pictures. Its counters show that, or else only its timestamps do.
func (all *sites) loseSound(pictures int, counted bool, from *playout, inputs ...*playout) {
	from.mute = true
	all.play(pictures, inputs...)
	from.mute = false
	for i := 0; counted && i < len(from.muxers); i++ {
		from.muxers[i].AppendUnit(nil, mpegts.Unit{Stream: &mpegts.Stream{PID: 0x101}, Data: []byte{1}}, 0)
	}
}

func TestTheBackupFillsAShortLossOfSoundAlone(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 7))
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			a.trail = timeline.PTS(random.IntN(28)-10) * frameTicks
			all.play(4*perSlot+random.IntN(perSlot), a, b)
			all.loseSound(2+random.IntN(22), seed%2 == 0, a, a, b)
			all.play(6*perSlot, a, b)
			all.expectAired("A+B{1,3}A+")
		})
	}
}

func TestALossOfSoundCostsNoPicturesThoughTheBackupFailsToo(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 8))
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			a.trail = timeline.PTS(random.IntN(28)-10) * frameTicks
			all.play(4*perSlot+random.IntN(perSlot), a, b)
			for frame, failsAt := 0, random.IntN(2*perSlot); frame < 2*perSlot; frame++ {
				a.mute = perSlot/2 <= frame && frame < perSlot/2+8
				switch {
				case seed%3 == 0:
					b.mute = a.mute
				case frame == failsAt:
					b.loses = []int{5, 9 * perSlot}[seed%3-1]
				}
				all.play(1, a, b)
			}
			all.play(6*perSlot, a, b)
			for slot := 1; slot < all.frame/perSlot-1; slot++ {
				if _, complete := all.at[0].media(t, 0, slot); !complete {
					t.Errorf("slot %d has no pictures; those with sound are %s", slot, all.aired())
				}
			}
		})
	}
}
