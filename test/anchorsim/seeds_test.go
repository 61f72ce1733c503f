package anchorsim

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	seeds  = flag.Uint64("seeds", 60, "how many seeds to run")
	first  = flag.Uint64("first", 1, "the first seed")
	replay = flag.Uint64("replay", 0, "print the story of this seed")
)

func TestSeeds(t *testing.T) {
	if *replay != 0 {
		_, violation := Run(*replay, t.Logf)
		t.Fatal(violation)
	}
	var workers errgroup.Group
	var reached sync.Map
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+*seeds; seed++ {
		workers.Go(func() error {
			played, violation := Run(seed, nil)
			if violation != nil {
				t.Errorf("seed %d: %v", seed, violation)
			}
			for _, name := range played {
				reached.Store(name, true)
			}
			return nil
		})
	}
	_ = workers.Wait()
	for _, sc := range scenes {
		if _, played := reached.Load(sc.name); !played {
			t.Errorf("no seed plays that %s", sc.name)
		}
	}
}
