package timeline

import (
	"context"
	"time"
)

// Instant is one reading of a host's two clocks. State machines are handed one with every event.
type Instant struct {
	Mono time.Duration // since the process started, with any suspend of the host; never steps
	Wall time.Time     // may be wrong, and may step
}

var (
	started = time.Now()
	slept   = sleeps{ask: hostSlept}
)

// Mono reads this process's monotonic clock.
func Mono() time.Duration { return Now().Mono }

// Now reads this host's clocks.
func Now() Instant {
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
