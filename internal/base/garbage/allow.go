package garbage

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Allow lets the heap grow by so many bytes between collections, but by at least half of what it keeps, and by no more than all of that.
// It holds for the rest of the process.
func Allow(bytes uint64) {
	var percent int
	var adjust func(struct{})
	adjust = func(struct{}) {
		kept := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(kept)
		if next := growth(kept[0].Value.Uint64(), bytes); next != percent { // to set it stops the world
			percent = next
			debug.SetGCPercent(percent)
		}
		runtime.AddCleanup(new(*byte), adjust, struct{}{}) // which the next collection runs
	}
	adjust(struct{}{})
}

// growth returns a percentage in steps of ten, so that it seldom changes.
func growth(kept, allowed uint64) int { return 10 * int(min(max(10*allowed/max(kept, 1), 5), 10)) }
