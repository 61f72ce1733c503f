package timeline

import "time"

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
