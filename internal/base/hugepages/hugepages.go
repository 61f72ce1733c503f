// Package hugepages keeps the Go heap on huge pages.
//
// A node with hundreds of channels comes back to each after the processor has forgotten where its pages lie. In a virtual
// machine, finding a page again takes as long as reading from it. journal/huge-pages.md has the figures.
//
// Advising the kernel to use huge pages would have it compact memory within page faults, and refill what the runtime has
// given back. So only ranges that are in use already are joined, and by a goroutine that nothing waits for.
package hugepages

import "time"

const joinEvery = 4 * time.Second

// Keep starts that goroutine, which lasts as long as the process. Call it before the heap has grown.
func Keep() {
	heap := heapAddress()
	go func() {
		for range time.Tick(joinEvery) {
			joinFrom(heap)
		}
	}()
}
