package health

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Never is a time long before any other.
const Never = -1000 * time.Hour

// Clock is a store's time, and what that shows of its load.
//
// Running time passes only while the store gets to run. A tick that comes late adds little more than one that comes on time.
// So for a store that is paused or starved, and has not got round to reading what it was sent, nobody has been silent for long.
type Clock struct {
	Now       timeline.Instant // as the host last gave it; see Advance
	StartedAt time.Duration    // monotonic
	// Saturated says that work has long been waiting for the host's processors. Ticks go ahead of uploads, and so need not come late.
	Saturated bool

	ran       time.Duration // running time at the last tick
	tickedAt  time.Duration // monotonic
	resumedAt time.Duration // running time
	lateAt    time.Duration // monotonic; the last tick that came too late to count in full
	calmAt    time.Duration // monotonic; three times the time that ticks have lost lies before it
	waits     waits         // see behind.go
}

// NewClock returns the clock of a store that starts now.
func NewClock(now timeline.Instant) Clock {
	return Clock{Now: now, StartedAt: now.Mono, tickedAt: now.Mono, lateAt: Never}
}

// Advance takes the time of a call of the store. A store that is only busy is called all the time, so a long gap is a pause.
func (c *Clock) Advance(now timeline.Instant) {
	if now.Mono < c.Now.Mono {
		return
	}
	paused := now.Mono-c.Now.Mono > policy.Pause
	c.Now = now
	if paused {
		c.Tick()
		c.resumedAt = c.ran
	}
}

// Tick notes that the store's timers run now, and how late they are.
func (c *Clock) Tick() {
	now := c.Now.Mono
	c.NoteWait(c.tickWait())
	lost := now - c.tickedAt - policy.MaxTickCredit
	if c.Saturated {
		lost = max(lost, now-c.tickedAt)
	}
	if lost > 0 {
		c.lateAt, c.calmAt = now, min(max(c.calmAt, now)+3*lost, now+policy.CaughtUp+policy.MaxBacklogTime)
	}
	c.ran, c.tickedAt = c.Running(), now
}

// Running returns the running time since the store started.
func (c *Clock) Running() time.Duration {
	return c.ran + min(c.Now.Mono-c.tickedAt, policy.MaxTickCredit)
}

// RanSince returns the running time since an earlier reading of it.
func (c *Clock) RanSince(t time.Duration) time.Duration { return c.Running() - t }

// Since returns the monotonic time since an earlier reading of it.
func (c *Clock) Since(t time.Duration) time.Duration { return c.Now.Mono - t }

// Uptime returns the monotonic time since the store started.
func (c *Clock) Uptime() time.Duration { return c.Since(c.StartedAt) }

// ResumedAt returns the running time at which the last pause ended, or 0.
func (c *Clock) ResumedAt() time.Duration { return c.resumedAt }

// JustBack reports whether the store has started, or come out of a pause, too lately for an encoder to have found it again.
func (c *Clock) JustBack() bool { return c.RanSince(c.resumedAt) < policy.Comeback }

// Overworked reports whether work is queueing for the store just now.
func (c *Clock) Overworked() bool {
	return c.Since(c.tickedAt) > policy.MaxTickCredit || c.lateAt == c.tickedAt
}

// Overloaded reports whether the store has lately been overworked. It then leaves out what can wait, and
// does not take others for late.
func (c *Clock) Overloaded() bool {
	return c.Overworked() || c.Since(c.lateAt) < policy.CaughtUp || c.Now.Mono < c.calmAt
}

// BacklogTime returns how much longer the store will be overloaded than after a mere hiccup. Work comes in bursts,
// as slots end. This lasts from one burst to the next, so that others do not take each lull for a recovery.
func (c *Clock) BacklogTime() time.Duration { return max(-c.Since(c.calmAt)-policy.CaughtUp, 0) }
