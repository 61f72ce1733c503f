package config

import (
	"time"

	"lockstep/internal/media/timeline"
)

// LeadIn returns how many slots before a live window must be decided too. They make the one segment that its first CUE tags follow from.
func (ch *Channel) LeadIn() timeline.Slot { return ch.Slots(1) }

// WindowFrom returns where a whole live window starts if it ends with slot edge. It holds whole segments,
// and then any parts of the next.
func (c *Cluster) WindowFrom(ch *Channel, edge timeline.Slot) timeline.Slot {
	return ch.SegmentStart(edge+1) - ch.Slots(c.Window)
}

// ShortWindowFrom is WindowFrom for the first edge after a long pause. That window has only the three target
// durations that an HLS player needs to start.
func (ch *Channel) ShortWindowFrom(edge timeline.Slot) timeline.Slot {
	least, segment := time.Duration(3*ch.TargetDuration())*time.Second, ch.SegmentDuration()
	return ch.SegmentStart(edge+1) - ch.Slots(max(3, int64((least+segment-1)/segment)))
}
