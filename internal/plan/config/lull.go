package config

import "time"

// lullOf is the longest segment whose lull is in proportion to it. A longer one takes no longer to decide.
const lullOf = 2 * time.Second

// UntilLull returns how long work that can wait should be put off from a time, so that it begins between two segments'
// ends. Channels end their segments together, and whatever else runs while those are decided and listed adds to the lag.
// With 2 s segments, the lull is from 0.8 to 1.4 s into each.
func (c *Channel) UntilLull(t time.Time) time.Duration {
	first := c.SegmentStart(c.SlotAt(t))
	scale := min(c.SegmentDuration(), lullOf)
	settled, margin := scale*4/10, scale*3/10
	sinceEnd, untilEnd := t.Sub(c.Start(first)), c.Start(first+c.Slots(1)).Sub(t)
	if untilEnd < margin {
		return untilEnd + settled
	}
	return min(max(0, settled-sinceEnd), settled)
}
