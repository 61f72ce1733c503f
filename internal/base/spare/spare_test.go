package spare

import (
	"runtime"
	"testing"
)

func TestNoItemIsGivenOutTwiceAndTheLastOutlivesCollections(t *testing.T) {
	pool, out := New(func() *int { return new(int) }), map[*int]bool{}
	for range 3 {
		for range 3 * kept {
			out[pool.Get()] = true
		}
		if len(out) != 3*kept {
			t.Fatalf("%d items served %d users", len(out), 3*kept)
		}
		for item := range out {
			pool.Put(item)
		}
		clear(out)
	}
	item := pool.Get()
	pool.Put(item)
	runtime.GC()
	if runtime.GC(); pool.Get() != item {
		t.Error("the last item was not reused")
	}
}
