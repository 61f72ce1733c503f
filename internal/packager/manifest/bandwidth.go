package manifest

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// withHeadroom allows for segments that are larger than a track's average.
func withHeadroom(bitrate int64) int64 { return bitrate + (bitrate+4)/5 }

// StatedPeak returns the bitrate that the cluster file lets a track's segments reach in the slots [from, to).
func StatedPeak(ch *config.Channel, track int, from, to timeline.Slot) int64 {
	t, average := &ch.Tracks[track], ch.HighestBitrate(track, from, to)
	if t.PeakBitrate == 0 {
		return withHeadroom(average)
	}
	return average * t.PeakBitrate / t.Bitrate
}

// Bitrate returns the rate of a track's segment in a row of one slot.
func Bitrate(ch *config.Channel, track int, row outcome.Row) int64 {
	g := &ch.Tracks[track].Grid
	ticks := g.Frames(row.From) * g.FrameTicks
	return (8*int64(row.Tracks[track].Size)*g.Timescale + ticks - 1) / ticks
}

// peak returns a rate that no listed segment of a track exceeds. Above the stated peak it rises in
// steps, so that it seldom changes. Folded rows have no sizes, and get the stated peak.
func (l *Listing) peak(track int) int64 {
	peak := StatedPeak(l.Channel, track, l.from(), l.to())
	for _, row := range l.Rows {
		for rate := Bitrate(l.Channel, track, row); peak < rate; {
			peak = withHeadroom(max(peak, 1))
		}
	}
	return peak
}
