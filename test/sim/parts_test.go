package sim

import (
	"fmt"
	"testing"

	"lockstep/test/openbug"
)

// For more, give TestSeeds a -first of PartSeeds or over.
func TestSeedsWithParts(t *testing.T) {
	for n := range uint64(60) {
		t.Run(fmt.Sprint(PartSeeds+n), func(t *testing.T) {
			t.Parallel()
			if r := Run(PartSeeds+n, nil); r.Violation != nil || r.Marks["parts"] == 0 {
				t.Errorf("violation: %v; reached %v", r.Violation, r.Marks)
			}
		})
	}
}

func TestAShortWindowOfPartsIsAgreedInTime(t *testing.T) {
	judge := openbug.Expect(t, "short-window-agreed-slowly", "late at")
	for _, seed := range []uint64{1001700107055, 1002100013551} {
		if v := Run(seed, nil).Violation; v != nil {
			judge.Errorf("seed %d: %v", seed, v)
		}
	}
}
