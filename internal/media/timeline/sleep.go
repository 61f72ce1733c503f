package timeline

import (
	"sync"
	"sync/atomic"
	"time"
)

// stepNoticed is the least step of the wall clock that has the system asked whether the host slept.
const stepNoticed = time.Millisecond

// sleeps adds to Go's monotonic clock the time for which the host was suspended, which that clock leaves
// out. Leases run out in a suspend as at any other time.
//
// Asking the system costs a call. A suspend always steps the wall clock against the monotonic one, and
// slewing moves both alike, so it is asked only after a step.
type sleeps struct {
	ask func() time.Duration // how long the host has slept since the process started, and never more

	mu          sync.Mutex
	lead, total atomic.Int64 // of the wall clock when the system was last asked, and its answer
}

// including takes the time since the process started by the monotonic clock, and by the wall clock.
func (s *sleeps) including(awake, wall time.Duration) time.Duration {
	if lead := wall - awake; (lead - time.Duration(s.lead.Load())).Abs() > stepNoticed {
		s.mu.Lock()
		s.total.Store(max(s.total.Load(), int64(s.ask())))
		s.lead.Store(int64(lead)) // second, since a reader that finds it trusts total
		s.mu.Unlock()
	}
	return awake + time.Duration(s.total.Load())
}
