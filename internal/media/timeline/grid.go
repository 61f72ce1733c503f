package timeline

import (
	"errors"
	"fmt"
	"time"
)

// Slot is the number N of the interval [N×segment, (N+1)×segment) after a channel's epoch.
type Slot = int64

// MaxTimescale keeps a decode time under 2^53, the limit of JavaScript players, for centuries.
const MaxTimescale = 500_000

// Grid is a track's frames: frame k lies Phase + k/Rate seconds after the epoch.
type Grid struct {
	Segment Ratio // seconds in a slot
	Rate    Ratio // frames in a second
	Phase   Ratio // seconds from the epoch to frame 0; less than one frame

	Timescale  int64 // ticks in a second
	FrameTicks int64 // ticks in a frame

	// The three lengths above in one common unit.
	perSecond, perSlot, perFrame, phase int64
}

// NewGrid checks that the lengths can be computed with exactly. A timescale of 0 picks the rate's
// numerator, scaled up to at least 1000.
func NewGrid(segment, rate, phase Ratio, timescale int64) (Grid, error) {
	if segment.Num <= 0 || rate.Num <= 0 {
		return Grid{}, errors.New("segment length and frame rate must be above zero")
	}
	if phase.Num == 0 {
		phase = Ratio{0, 1}
	}
	if timescale == 0 {
		timescale = rate.Num
		if timescale < 1000 {
			timescale *= 1000
		}
	}
	if timescale < 1 || timescale > MaxTimescale {
		return Grid{}, fmt.Errorf("timescale %d is outside 1 to %d", timescale, MaxTimescale)
	}
	if timescale*rate.Den%rate.Num != 0 {
		return Grid{}, fmt.Errorf("a frame at rate %s is not a whole number of ticks at timescale %d", rate, timescale)
	}
	unit := int64(1)
	for _, den := range []int64{segment.Den, rate.Num, phase.Den} {
		if unit = unit / gcd(unit, den) * den; unit >= 1<<32 {
			return Grid{}, fmt.Errorf("segment %s, rate %s and phase %s have no common unit of 32 bits", segment, rate, phase)
		}
	}
	g := Grid{
		Segment: segment, Rate: rate, Phase: phase,
		Timescale: timescale, FrameTicks: timescale * rate.Den / rate.Num,
		perSecond: unit,
		perSlot:   unit / segment.Den * segment.Num,
		perFrame:  unit / rate.Num * rate.Den,
		phase:     unit / phase.Den * phase.Num,
	}
	switch {
	case g.phase >= g.perFrame:
		return Grid{}, fmt.Errorf("phase %s s must be less than one frame at rate %s", phase, rate)
	case g.perFrame > g.perSlot || g.perFrame > unit:
		return Grid{}, fmt.Errorf("a frame at rate %s is longer than a second or than the segment of %s s", rate, segment)
	}
	return g, nil
}

// FirstFrame returns the first frame at or after the start of slot n.
func (g Grid) FirstFrame(n Slot) int64 {
	return floorDiv(n, g.perSlot, g.perFrame-1-g.phase, g.perFrame)
}

// Frames returns how many frames a complete copy of slot n holds.
func (g Grid) Frames(n Slot) int64 { return g.FirstFrame(n+1) - g.FirstFrame(n) }

// SlotOf returns the slot that frame k lies in.
func (g Grid) SlotOf(k int64) Slot { return floorDiv(k, g.perFrame, g.phase, g.perSlot) }

// DecodeTime returns the time of frame k in ticks, rounded down.
func (g Grid) DecodeTime(k int64) int64 {
	return k*g.FrameTicks + floorDiv(g.phase, g.Timescale, 0, g.perSecond)
}

// FrameAt returns the last frame whose decode time is at most ticks, and whether it is exactly ticks.
func (g Grid) FrameAt(ticks int64) (k int64, exact bool) {
	k = floorDiv(ticks, 1, -g.DecodeTime(0), g.FrameTicks)
	return k, g.DecodeTime(k) == ticks
}

// Name returns the name of slot n's segment: the decode time of its first frame.
func (g Grid) Name(n Slot) int64 { return g.DecodeTime(g.FirstFrame(n)) }

// SlotNamed is the inverse of Name. ok is false if no segment has that name.
func (g Grid) SlotNamed(name int64) (n Slot, ok bool) {
	k, _ := g.FrameAt(name)
	n = g.SlotOf(k)
	return n, n >= 0 && g.Name(n) == name
}

// FrameTime returns the time of frame k after the epoch, rounded down to a nanosecond.
func (g Grid) FrameTime(k int64) time.Duration {
	const second = int64(time.Second)
	return time.Duration(floorDiv(k, g.perFrame*second, g.phase*second, g.perSecond))
}

// NearestFrame returns the frame closest to t after the epoch.
func (g Grid) NearestFrame(t time.Duration) int64 {
	const second = int64(time.Second)
	return floorDiv(int64(t), g.perSecond, g.perFrame*(second/2)-g.phase*second, g.perFrame*second)
}
