package timeline

import (
	"context"
	"time"
)

// Instant is one reading of a host's two clocks. State machines are handed one with every event.
type Instant struct {
	Mono time.Duration // since the process started; never steps
	Wall time.Time     // may be wrong, and may step
}

var started = time.Now()

// Mono reads this process's monotonic clock.
func Mono() time.Duration { return time.Since(started) }

// Now reads this host's clocks.
func Now() Instant {
	t := time.Now()
	return Instant{Mono: t.Sub(started), Wall: t.Round(0)}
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
