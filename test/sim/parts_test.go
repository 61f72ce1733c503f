package sim

import (
	"fmt"
	"testing"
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
