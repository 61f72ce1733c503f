package sim

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
)

var upgradeSeeds = flag.Uint64("upgrade-seeds", 12, "how many seeds play a rolling upgrade, from -first on")

func TestARollingUpgradeKeepsEveryPromise(t *testing.T) {
	var opened atomic.Uint64
	t.Run("seeds", func(t *testing.T) {
		for seed := *first; seed < *first+*upgradeSeeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				r := RunUpgrade(seed, nil)
				if r.Violation != nil {
					t.Error(r.Violation)
				}
				opened.Add(uint64(min(1, r.Marks["gate opened by an upgrade"])))
			})
		}
	})
	// A run may end early, on an excuse.
	if t.Logf("the gate opened in %d runs", opened.Load()); opened.Load() < *upgradeSeeds*3/4 {
		t.Errorf("the gate opened in only %d of %d runs", opened.Load(), *upgradeSeeds)
	}
}
