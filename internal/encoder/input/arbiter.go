package input

import (
	"sync"
	"time"
)

const (
	// yieldAfter is far above the pauses of a living feed, which sends a clock reference every 100 ms.
	yieldAfter = 500 * time.Millisecond
	// recoveredAfter is far above the time for which a stalled sender wakes as it is being ended.
	recoveredAfter = 5 * time.Second
)

// arbiter passes on one caller's bytes, until that one has been silent for yieldAfter. A caller that speaks
// beside an older one is not that sender restarted, and may have another programme, so it is turned away.
// One that has been passed on may be the older one's replacement, so it stays until the older has recovered.
type arbiter struct {
	take func([]byte)

	mu      sync.Mutex
	holder  int
	heardAt time.Time
	rivals  map[int]bool // for each caller that has spoken, whether it is to be turned away
	// tookOver has, for each caller that has been passed on, how long older ones have spoken since.
	// That is a sum, or an older one that keeps stalling would let a rival stay for good.
	tookOver map[int]time.Duration
}

func newArbiter(take func([]byte)) *arbiter {
	return &arbiter{take: take, rivals: map[int]bool{}, tookOver: map[int]time.Duration{}}
}

// offer takes a caller's bytes, and reports whether it may stay. Callers are numbered as they came.
func (a *arbiter) offer(caller int, p []byte, now time.Time) (stays bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.rivals[caller] {
		return false
	}
	a.rivals[caller] = false
	stalled := now.Sub(a.heardAt) >= yieldAfter
	if caller > a.holder && !stalled {
		return true
	}
	var spoke time.Duration
	if caller == a.holder && !stalled {
		spoke = now.Sub(a.heardAt)
	}
	a.holder, a.heardAt = caller, now
	if _, ok := a.tookOver[caller]; !ok {
		a.tookOver[caller] = 0
	}
	for other := range a.rivals {
		switch sum, ok := a.tookOver[other]; {
		case other <= caller:
		case ok && sum+spoke < recoveredAfter:
			a.tookOver[other] += spoke
		default:
			a.rivals[other] = true
		}
	}
	a.take(p)
	return true
}

func (a *arbiter) leave(caller int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.rivals, caller)
	delete(a.tookOver, caller)
}
