package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/test/openbug"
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
	bug := openbug.Expect(t, "sick-store-is-left-late", "not mended")
	for _, c := range []struct {
		longestSync, within time.Duration
		seeds               uint64
		isOpenBug           bool
	}{
		{0, 2 * votersWithin, *mendingSeeds / 8, false},
		{time.Second, 2 * votersWithin, *mendingSeeds / 2, true}, // half of its writes are quick enough, so it takes longer to be found sick
		{time.Second, 4 * votersWithin, *mendingSeeds / 16, false},
		{2 * time.Second, 2 * votersWithin, *mendingSeeds / 8, false},
		{4 * time.Second, 2 * votersWithin, *mendingSeeds / 2, false},
	} {
		for seed := *first; seed < *first+max(c.seeds, 1); seed++ {
			t.Run(fmt.Sprint(c.longestSync, "/", c.within, "/", seed), func(t *testing.T) {
				t.Parallel()
				var trace io.Writer
				if *mendingSeeds == 1 {
					trace = os.Stdout
				}
				if r := RunMendingWithTwoSites(seed, c.longestSync, c.within, trace); r.Violation != nil && c.isOpenBug {
					bug.Error(r.Violation)
				} else if r.Violation != nil {
					t.Error(r.Violation)
				}
			})
		}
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
