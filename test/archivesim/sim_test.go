package archivesim

import (
	"bytes"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds  = flag.Uint64("seeds", 300, "how many seeds to play")
	first  = flag.Uint64("first", 1, "the first of them")
	replay = flag.Uint64("replay", 0, "a seed whose every event is printed")
)

func playSeed(seed uint64, trace io.Writer) *world {
	w := newWorld(seed, trace)
	defer w.close()
	playRandom(w)
	return w
}

// mustReach keeps the sample from passing because nothing happens in it.
var mustReach = []string{
	"a region is added", "a region is removed", "a region is renamed", "a region catches up", "a hold is dropped", "notices are confirmed",
	"holes are abandoned", "a span is taken down", "deleting is suspended", "the log is down", "the leader's clock is wrong",
	"an archive is wiped", "an archive is unmounted", "an archive is rolled back", "a backup is copied in", "objects are lost",
	"an archive is slow", "a write is refused for want of room", "a packager is paused", "a packager starts from an old disk",
	"expired spans are regained", "deleted", "a loss is reported", "a viewer is told of a loss",
}

func TestSeeds(t *testing.T) {
	const mostFailures = 10
	var (
		players      sync.WaitGroup
		next, failed atomic.Uint64
		mu           sync.Mutex
		reached      = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for n := next.Add(1) - 1; n < *seeds && failed.Load() < mostFailures; n = next.Add(1) - 1 {
				w := playSeed(*first+n, nil)
				if w.violation != nil {
					failed.Add(1)
					t.Errorf("seed %d: %v", *first+n, w.violation)
				}
				mu.Lock()
				for kind := range w.reached {
					reached[kind]++
				}
				mu.Unlock()
			}
		})
	}
	players.Wait()
	if t.Failed() {
		return
	}
	for _, kind := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%7d %s", reached[kind], kind)
	}
	for _, kind := range mustReach {
		if reached[kind] == 0 {
			t.Errorf("no seed reached %q", kind)
		}
	}
}

func TestReplay(t *testing.T) {
	if *replay != 0 {
		t.Log(playSeed(*replay, os.Stdout).violation)
		return
	}
	for seed := range uint64(5) {
		var once, again bytes.Buffer
		playSeed(seed, &once)
		playSeed(seed, &again)
		if !bytes.Equal(once.Bytes(), again.Bytes()) {
			t.Errorf("seed %d does not replay", seed)
		}
	}
}

func TestARegainCausesNoFalseLoss(t *testing.T) {
	for _, seed := range []uint64{438, 4108, 11915} {
		w := playSeed(seed, nil)
		if w.violation != nil || !w.reached["expired spans are regained"] {
			t.Errorf("seed %d regains nothing, or breaks a promise: %v", seed, w.violation)
		}
	}
}
