package timeline

import "time"

// PTS is a source's timestamp: a count of 90 kHz ticks that wraps at 33 bits, every 26.5 hours.
type PTS int64

// The rate and range of a PTS.
const (
	PTSRate     = 90_000
	PTSWrap PTS = 1 << 33
)

// nearestTick counts 90 kHz ticks without wrapping.
func nearestTick(t time.Duration) int64 {
	return floorDiv(int64(t), PTSRate, int64(time.Second/2), int64(time.Second))
}

// PTSOf returns the timestamp nearest to t on the source's own clock.
func PTSOf(t time.Duration) PTS { return PTS(nearestTick(t)) & (PTSWrap - 1) }

// Unwrap returns the time with this timestamp that is closest to near, which may be up to 13 hours
// wrong. It keeps no state, so every site gets the same answer whenever it started.
func (p PTS) Unwrap(near time.Duration) time.Duration {
	base := nearestTick(near)
	ahead := (p-PTS(base)+PTSWrap/2)&(PTSWrap-1) - PTSWrap/2
	return time.Duration(floorDiv(base+int64(ahead), int64(time.Second), 0, PTSRate))
}
