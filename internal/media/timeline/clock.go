package timeline

import "time"

// Verdict is what a Clock makes of a timestamp.
type Verdict uint8

const (
	// Credible is within a segment of the clock's now.
	Credible Verdict = iota
	// StartsRun is far from now, and follows no other such timestamp. Any earlier run is over.
	StartsRun
	// ExtendsRun is far from now, in a run that is still too short to believe.
	ExtendsRun
	// BorneOut completes a run: the clock has moved to it, and the whole run is credible.
	BorneOut
	// Wild is beyond the allowed skew from the host's clock, and is far from now or has outrun real time.
	Wild
)

// Clock is a site's "now" on one channel, as time since the channel's epoch: the newest credible
// timestamp plus monotonic time since. Fill in the exported fields before use.
type Clock struct {
	anchored bool
	shift    time.Duration // source time less monotonic time

	Epoch   time.Time
	Segment time.Duration
	MaxSkew time.Duration
	// A run is believed once it has RunLength rising timestamps that took RunTime to arrive.
	RunLength int
	RunTime   time.Duration
	// Damping, unless 0, lets a credible timestamp turn the clock back by at most 1/Damping of the
	// time that it adds. It is for timestamps that may have been held up on their way.
	Damping int64
	// Offset is source time less wall time. It is all there is to go by before the first timestamp.
	Offset time.Duration

	newest  time.Duration
	ceiling struct{ time, at time.Duration } // the latest time that could be believed, and when
	run     struct {
		length             int
		began, shift, last time.Duration
	}
}

// Anchored reports whether any timestamp has been believed.
func (c *Clock) Anchored() bool { return c.anchored }

// Now returns the source's time at the given instant.
func (c *Clock) Now(at Instant) time.Duration {
	if c.anchored {
		return at.Mono + c.shift
	}
	return at.Wall.Sub(c.Epoch) + c.Offset
}

// Proven is Now, but without a timestamp it counts only time that has certainly passed.
func (c *Clock) Proven(at *Instant) time.Duration {
	if c.anchored {
		return at.Mono + c.shift
	}
	return c.Now(*at) - at.Unproven
}

// Follow judges a timestamp that has just arrived, and follows it if it is the newest credible one.
// It keeps no run: every timestamp in doubt is StartsRun.
func (c *Clock) Follow(at Instant, t time.Duration) Verdict {
	now := c.Now(at)
	switch {
	case t > c.raiseCeiling(at), !near(t, now, c.Segment) && !near(t, at.Wall.Sub(c.Epoch), c.MaxSkew):
		return Wild
	case !near(t, now, c.Segment):
		return StartsRun
	case c.anchored && t <= c.newest:
	case c.Damping > 0:
		c.Anchor(at, max(t, now-min(t-c.newest, c.Segment)/time.Duration(c.Damping)))
		c.newest = t
	default:
		c.Anchor(at, t)
	}
	return Credible
}

// raiseCeiling returns the latest timestamp that can be believed. That is MaxSkew beyond the host's clock. If the
// host's clock has stepped back, the ceiling goes on at about the pace of real time, so that the source can still be
// followed. Timestamps that run faster than that cannot walk the clock past it.
func (c *Clock) raiseCeiling(at Instant) time.Duration {
	const drift = 1000 // one part in so many
	limit := at.Wall.Sub(c.Epoch) + c.MaxSkew
	if elapsed := at.Mono - c.ceiling.at; c.anchored {
		limit = max(limit, min(c.ceiling.time+elapsed+elapsed/drift, c.Now(at)+c.MaxSkew))
	}
	c.ceiling.time, c.ceiling.at = limit, at.Mono
	return limit
}

// Observe is Follow, and also moves the clock to a run of timestamps that bear each other out.
func (c *Clock) Observe(at Instant, t time.Duration) Verdict {
	if verdict := c.Follow(at, t); verdict != StartsRun {
		return verdict
	}
	run := &c.run
	if run.length == 0 || !near(t-at.Mono, run.shift, c.Segment/2) {
		run.length, run.began, run.shift, run.last = 1, at.Mono, t-at.Mono, t
		return StartsRun
	}
	if t > run.last {
		run.length, run.last = run.length+1, t
	}
	if run.length < c.RunLength || at.Mono-run.began < c.RunTime {
		return ExtendsRun
	}
	c.Anchor(at, run.last)
	return BorneOut
}

// ForgetRun keeps the timestamps in doubt from bearing out any later ones.
func (c *Clock) ForgetRun() { c.run.length = 0 }

// Anchor believes a timestamp, however far it is from now.
func (c *Clock) Anchor(at Instant, t time.Duration) {
	c.anchored, c.shift, c.newest, c.run.length = true, t-at.Mono, t, 0
	c.Offset = t - at.Wall.Sub(c.Epoch)
}

func near(t, to, within time.Duration) bool { return to-within <= t && t <= to+within }
