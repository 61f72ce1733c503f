package sim

import (
	"bufio"
	"flag"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const sample = 672

var (
	seeds  = flag.Uint64("seeds", sample, "how many seeds to run")
	first  = flag.Uint64("first", 1, "the first seed")
	most   = flag.Int("most", 20, "stop after so many violations")
	length = flag.Duration("length", 20*time.Minute, "how much time the long run covers")
	replay = flag.Uint64("replay", 0, "print every event of this seed")
)

func TestMain(m *testing.M) {
	flag.StringVar(&focus, "focus", "", "a scene, a kind of fault or `load`, for every seed to play")
	// Most runs keep almost nothing, so pages that are never touched make collections rare. Under a
	// memory limit, the collector would never rest while a few runs of hundreds of channels overlap.
	ballast := make([]byte, 256<<20)
	m.Run()
	runtime.KeepAlive(ballast)
}

func TestSeeds(t *testing.T) {
	var (
		next, found atomic.Uint64
		mu          sync.Mutex
		workers     sync.WaitGroup
		elapsed     time.Duration
		ran         int
		reached     = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= *seeds && found.Load() < uint64(*most); n = next.Add(1) {
				seed := *first + n - 1
				r := Run(seed, nil)
				if r.Violation != nil {
					found.Add(1)
					t.Errorf("seed %d: %v", seed, r.Violation)
				}
				mu.Lock()
				elapsed, ran = elapsed+r.Elapsed, ran+1
				for mark := range r.Marks {
					reached[mark]++
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %v simulated, %d violations", ran, elapsed.Round(time.Second), found.Load())
	for _, mark := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%8d seeds: %s", reached[mark], mark)
	}
	// A run that never gets to a fault or a check proves nothing about it.
	wanted := []string{"gap judged", "lag judged with a site down", "viewer answered under a lease", "copy freed", "floor", "torn write",
		"prefetch", "paused", "late copy archived", "copy lent from memory", "corrupt copy found", "old disk left to its witnesses", "recover: two sites forgot", "recovered",
		"end decided", "load", "connection broken", "encoder: whole segments", "encoder: no resends", "encoder: no statements", "encoder: skewed tracks", "encoder: changing inits",
		"encoder: named runs", "encoder: no runs", "presentation record", "gap that names an init segment"}
	for _, f := range faults {
		wanted = append(wanted, "fault: "+f.name)
	}
	for _, s := range allScenes() {
		wanted = append(wanted, "scene: "+s.name)
	}
	for _, mark := range wanted {
		if reached[mark] == 0 && ran >= sample && focus == "" {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(30) {
		a, b := Run(seed, nil), Run(seed, nil)
		if a.Digest != b.Digest || a.Elapsed != b.Elapsed || !maps.Equal(a.Marks, b.Marks) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
		if digests[a.Digest] {
			t.Errorf("seed %d ran like another", seed)
		}
		digests[a.Digest] = true
	}
}

func TestLongRun(t *testing.T) {
	r := RunLong(*first, *length, nil)
	t.Logf("%v simulated; reached %v", r.Elapsed, r.Marks)
	if r.Violation != nil || r.Elapsed < *length || r.Marks["wraps"] == 0 {
		t.Fatalf("violation: %v", r.Violation)
	}
}

func TestReplay(t *testing.T) {
	if *replay == 0 {
		t.Skip("give -replay a seed")
	}
	out := bufio.NewWriter(os.Stdout)
	r := Run(*replay, out)
	if err := out.Flush(); err != nil || r.Violation != nil {
		t.Fatal(r.Violation, err)
	}
}
