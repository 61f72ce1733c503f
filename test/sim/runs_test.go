package sim

import "testing"

func TestFlawedCopiesMakeNoGapAndNothingLate(t *testing.T) {
	flawed := 0
	for i := range uint64(24) {
		seed := i%3*PartSeeds + FlawSeeds + i
		r := Run(seed, nil)
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		flawed += r.Marks["flawed copy"]
	}
	if flawed == 0 {
		t.Error("no copy had a flaw")
	}
}
