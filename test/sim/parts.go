package sim

import "lockstep/internal/plan/config"

// PartSeeds is the first seed whose channels have low-latency parts. Those below it have none.
const PartSeeds = 1_000_000_000_000

// cutIntoParts gives a cluster's channels parts of about half a second, or of half a segment.
func (w *world) cutIntoParts(c *config.Cluster) {
	if w.seed < PartSeeds || w.seed >= TextSeeds && w.seed < TextPartSeeds {
		return
	}
	w.mark("parts")
	for i, ch := range c.Channels {
		parts := max(2, int64(ch.Duration().Round(500*ms)/(500*ms)))
		c.Channels[i] = cutInto(ch, pick(w.dice, parts, parts, 2))
	}
}

func cutInto(ch *config.Channel, parts int64) *config.Channel {
	if parts == 0 {
		return ch
	}
	return must(ch.InParts(ratio(ch.Segment.Num, ch.Segment.Den*parts)))
}

// inSegments edits a channel as a cluster file does, which speaks of whole segments.
func inSegments(ch *config.Channel, edit func(*config.Channel)) {
	joined := ch.Joined()
	edit(joined)
	*ch = *cutInto(joined, ch.Parts)
}
