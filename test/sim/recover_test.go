package sim

import (
	"flag"
	"testing"

	"lockstep/test/openbug"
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

func waitsForHeldSlots(v *Violation) bool {
	return v != nil && v.Held && (v.Kind == "late" || v.Kind == "late in DASH")
}

func expectHeldLate(t *testing.T) testing.TB {
	return openbug.Expect(t, "hold-keeps-live-off-a-window", ": late")
}

var disasterSeeds = flag.Uint64("disaster-seeds", 40, "how many seeds play each kind of recovery from a disaster")

func playDisaster(seed uint64, givesUp bool) *Violation {
	return play(seed, nil, func(w *world) {
		w.build(w.drawCluster())
		w.disaster(givesUp)
	}).Violation
}

func TestLiveIsBackSoonAfterARecovery(t *testing.T) {
	late := expectHeldLate(t)
	for seed := range *disasterSeeds {
		if v := playDisaster(seed, false); waitsForHeldSlots(v) {
			late.Errorf("seed %d: %v", seed, v)
		} else if v != nil {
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
