package sim

import (
	"flag"
	"testing"
)

var witnessSeeds = flag.Uint64("witness-seeds", 20, "how many seeds play a recovery with an absent witness")

func TestARecoveryKeepsWhatAnAbsentWitnessKnows(t *testing.T) {
	for seed := range *witnessSeeds {
		r := play(seed, nil, func(w *world) {
			w.build(w.drawCluster())
			w.absentWitness()
		})
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	}
}
