package sim

import (
	"flag"
	"fmt"
	"testing"

	"lockstep/test/openbug"
)

var witnessSeeds = flag.Uint64("witness-seeds", 20, "how many seeds play a recovery with an absent witness")

func TestARecoveryKeepsWhatAnAbsentWitnessKnows(t *testing.T) {
	for seed := range *witnessSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := play(seed, nil, func(w *world) {
				w.build(w.drawCluster())
				w.absentWitness()
			})
			judge := testing.TB(t)
			if seed == 10 {
				judge = openbug.Expect(t, "backlog-shares-a-live-file", "shares a newer copy's file: true")
			}
			if r.Violation != nil {
				judge.Error(r.Violation)
			}
		})
	}
}

var disasterSeeds = flag.Uint64("disaster-seeds", 40, "how many seeds play each kind of recovery from a disaster")

func playDisaster(seed uint64, givesUp bool) *Violation {
	return play(seed, nil, func(w *world) {
		w.build(w.drawCluster())
		w.disaster(givesUp)
	}).Violation
}

// If a site is down, promise 5 is owed again holdTime after the disk was lost.
func TestLiveIsBackSoonAfterARecovery(t *testing.T) {
	for seed := range *disasterSeeds {
		if v := playDisaster(seed, false); v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

func TestLiveIsBackSoonAfterARecoveryThatGivesASiteUp(t *testing.T) {
	for seed := range *disasterSeeds {
		if v := playDisaster(seed, true); v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}
