package config

import "time"

// lullOf is the longest segment whose lull is in proportion to it. A longer one takes no longer to decide.
const lullOf = 2 * time.Second

// UntilLull returns how long work that can wait should be put off from a time, so that it begins between two segments'
// ends. Channels with one epoch end their segments together, and whatever else runs while those are decided and listed adds to the lag.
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

// phase is how long after those of 1970 the channel's segments end.
func (c *Channel) phase() time.Duration {
	segment := c.SegmentDuration()
	return (c.Epoch.Sub(defaultEpoch)%segment + segment) % segment
}

// InStep reports whether two channels end segments together, at least now and then.
func (c *Channel) InStep(other *Channel) bool { return c.phase() == other.phase() }

// InBurst returns the first of the largest set of channels that are in step, whose lull is then the node's. It returns nil if they
// are under a third of all, as where epochs are spread: no moment is then much quieter than another.
func InBurst(channels []*Channel) (first *Channel) {
	counts, most := map[time.Duration]int{}, 0
	for _, ch := range channels {
		counts[ch.phase()]++
	}
	for _, ch := range channels {
		if count := counts[ch.phase()]; count > most && 3*count >= len(channels) {
			first, most = ch, count
		}
	}
	return first
}
