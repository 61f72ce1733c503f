package config

import "lockstep/internal/media/timeline"

// Finishing returns the channel as an encoder or a source must follow it, if that had it as was, and is now in slot current.
// An end that is heard late takes effect only at the end of a segment, whose first parts may be published already.
func (ch *Channel) Finishing(was *Channel, current timeline.Slot) *Channel {
	if was == nil || was.End <= ch.End {
		return ch
	}
	return ch.EndingAt(min(was.End, max(ch.End, ch.Slots(ch.SegmentFrom(current)))))
}
