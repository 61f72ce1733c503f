// Package garbage makes a packager's collections fewer, and moves a store's out of its bursts of work.
//
// The runtime collects when the heap has doubled, which is mostly in a burst, since that is when a node allocates.
// With hundreds of channels, marking then takes about as long as the burst itself. So the runtime is told
// to wait until the heap has tripled, and the process collects in the first lull after it has doubled.
package garbage

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Postpone returns the function to call in each lull. If the operator has set GOGC, it changes nothing and returns nil.
func Postpone() (collectIfDue func()) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(200)
	return func() {
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(heap)
		kept, now := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		if now >= 2*kept {
			runtime.GC()
		}
	}
}
