package cue

import (
	"cmp"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
)

// A splice is where a break starts or ends. Encoders put a keyframe there, so that an output can cut the segment.

// Splices returns the times at which a signal has breaks start and end.
func (s Signal) Splices() (all []time.Duration) {
	for _, step := range s.parse().steps() {
		if step.Verb != scte35.In && step.Verb != scte35.Out || scte35.IsOverlay(step.Type) {
			continue
		}
		all = append(all, step.At)
		if step.Verb == scte35.Out && step.planned() > 0 {
			all = append(all, cmp.Or(step.ends, step.At+step.planned()))
		}
	}
	return all
}

// Splices returns those of the breaks that the board has.
func (b *Board) Splices() (all []time.Duration) {
	for _, one := range b.breaks {
		if one.Interrupts() {
			all = append(all, one.Start, one.end())
		}
	}
	return all
}

// Interrupts reports whether the break takes the programme's place, as an overlay and a message do not.
func (b Break) Interrupts() bool { return !b.IsMessage() && !scte35.IsOverlay(b.Type) }

// FrameAt returns the frame with which a splice takes effect: the nearest. A track at half the source's rate has
// two equally near, give or take the rounding of timestamps, and only the later shows what follows the splice.
func FrameAt(g *timeline.Grid, splice time.Duration) int64 {
	return g.NearestFrame(splice + time.Millisecond)
}
