package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
)

var mendingSeeds = flag.Uint64("mending-seeds", 32, "how many seeds play a cluster that mends itself, from -first on; 1 prints every event")

func TestMendingKeepsEveryPromise(t *testing.T) {
	var mended atomic.Uint64
	t.Run("seeds", func(t *testing.T) {
		for seed := *first; seed < *first+*mendingSeeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				var trace io.Writer
				if *mendingSeeds == 1 {
					trace = os.Stdout
				}
				r := RunMending(seed, trace)
				if r.Violation != nil {
					t.Errorf("seed %d, in which %s: %v", seed, mendingStories[seed%uint64(len(mendingStories))].name, r.Violation)
				}
				mended.Add(uint64(min(1, r.Marks["reassigned"])))
			})
		}
	})
	t.Logf("channels were reassigned in %d runs", mended.Load())
	if mended.Load() < *mendingSeeds/3 {
		t.Errorf("that is too few of %d", *mendingSeeds)
	}
}

func TestASlowOrSickStoreIsLeftWithNoGapWhileASiteIsAway(t *testing.T) {
	for seed := *first; seed < *first+max(*mendingSeeds/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var trace io.Writer
			if *mendingSeeds == 1 {
				trace = os.Stdout
			}
			if r := RunMendingWithTwoSites(seed, trace); r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

func TestUnarchivedSegmentsStayAtTwoSitesAsEveryStoreIsReplaced(t *testing.T) {
	for seed := *first; seed < *first+max(*mendingSeeds/8, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := RunReplacements(seed, nil); r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}
