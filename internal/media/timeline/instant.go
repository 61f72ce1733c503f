package timeline

import (
	"context"
	"sync/atomic"
	"time"
)

// Instant is one reading of a host's two clocks. State machines are handed one with every event.
type Instant struct {
	Mono time.Duration // since the process started, with any suspend of the host; never steps
	Wall time.Time     // the time of day; in a node it is its Steady's, which steps only on evidence
	// Unproven is how much of Wall may not have passed yet. See Proven.
	Unproven time.Duration
}

// Proven returns the time that has passed by every account. Whatever is given up for want of input goes by this. Deletions go by Certain.
func (i Instant) Proven() time.Time { return i.Wall.Add(-i.Unproven) }

var (
	started = time.Now()
	slept   = sleeps{ask: hostSlept}
	steady  atomic.Pointer[Steady]
)

// Mono reads this process's monotonic clock.
func Mono() time.Duration { return Host().Mono }

// Now reads this process's time. That is the host's, unless the process is a node, which has called GoBy.
func Now() Instant {
	if s := steady.Load(); s != nil {
		return s.Read(Host())
	}
	return Host()
}

// Certain reads this process's time for deleting; see Steady.Certain.
func Certain() time.Time {
	if s := steady.Load(); s != nil {
		return s.Certain(Host())
	}
	return Host().Wall
}

// GoBy has Now go by a Steady.
func GoBy(s Steady) { steady.Store(&s) }

// Host reads this host's clocks, which may be wrong, and may step.
func Host() Instant {
	t := time.Now()
	wall := time.Duration(t.UnixNano() - started.UnixNano())
	return Instant{Mono: slept.including(t.Sub(started), wall), Wall: t.Round(0)}
}

// Every calls f at each interval until ctx ends.
func Every(ctx context.Context, interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f()
		}
	}
}

// Sleep waits for d or until ctx ends, and reports whether ctx still goes on.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
