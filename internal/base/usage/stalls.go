package usage

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// sampleEvery is seldom enough to cost a large cluster nothing. It is no divisor of 100 ms, so it cannot keep in step with a container's quota.
	sampleEvery = 47 * time.Millisecond
	// usualWait is one turn of Go's scheduler, for which the process's own work may keep a goroutine waiting.
	usualWait = 10 * time.Millisecond
)

// Stalls measures for what share of the time the process cannot run, as when its machine's processors go to other tenants.
// It samples how long a goroutine that takes no lock waits to be woken, so the process's own load hardly shows in it.
type Stalls struct{ samples, missed, longest atomic.Int64 }

// Watch takes samples until ctx ends.
func (s *Stalls) Watch(ctx context.Context) {
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case due := <-ticker.C:
			s.note(time.Since(due))
		}
	}
}

// note counts one sample, and those that fell due while it waited.
func (s *Stalls) note(wait time.Duration) {
	s.longest.Store(max(s.longest.Load(), int64(wait)))
	s.samples.Add(1 + int64(wait/sampleEvery))
	s.missed.Add(int64((wait + sampleEvery - usualWait) / sampleEvery))
}

// Share returns that of the time since the last call.
func (s *Stalls) Share() float64 {
	return min(1, float64(s.missed.Swap(0))/float64(max(s.samples.Swap(0), 1)))
}

// Longest returns the longest wait since the last call.
func (s *Stalls) Longest() time.Duration { return time.Duration(s.longest.Swap(0)) }
