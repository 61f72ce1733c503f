package storenode

import (
	gometrics "runtime/metrics"
	"time"
)

// saturation finds out whether the store has more work than processors. The ticks alone do not show that: uploads wait in
// their sockets, and the few goroutines that read them leave a tick or a vote its turn within a slice of Go's scheduler each.
type saturation struct {
	runnable [1]gometrics.Sample
	idleAt   time.Duration // monotonic; the last look that found no goroutine waiting
}

func newSaturation(now time.Duration) *saturation {
	return &saturation{runnable: [1]gometrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}, idleAt: now}
}

// look is called at each tick. It returns for how long every look has found goroutines waiting for a processor.
func (s *saturation) look(now time.Duration) time.Duration {
	gometrics.Read(s.runnable[:])
	if s.runnable[0].Value.Uint64() == 0 {
		s.idleAt = now
	}
	return now - s.idleAt
}
