package transcoder

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	// filmStep is that of the slowest pictures that a faster feed carries by showing each two or three times.
	filmStep = 43 * time.Millisecond
	// longFilmStep is that of one which is shown three times. A shorter one comes next.
	longFilmStep = 51 * time.Millisecond
)

// pace finds missing pictures by their decode times. The packets' counter has only four bits, so it
// misses one loss in sixteen, and every loss ahead of a remultiplexer.
type pace struct {
	begun   bool
	last    timeline.PTS
	packed  int             // frames in the unit of that time
	untimed int             // frames in the units since then
	steps   []time.Duration // the latest, for each frame of their units, holes included
	stated  time.Duration   // a frame's length by the pictures' own headers, or 0
}

// state takes the length of a frame that a keyframe states. The steps of another rate say nothing of this one.
func (p *pace) state(frame time.Duration) {
	switch {
	case p.stated > 0 && frame > p.stated:
		// Decode times trail by a few pictures, whose short steps must not pass for the usual ones.
		p.steps = []time.Duration{frame, frame}
	case frame != p.stated:
		p.steps = nil
	}
	p.stated = frame
}

// follows reports whether a picture comes directly after the one before, in a feed for tracks of up to that rate.
func (p *pace) follows(dts timeline.PTS, rate timeline.Ratio) bool {
	const remembered = 16
	step, begun, units := mpegts.Between(p.last, dts), p.begun, time.Duration(1+p.untimed)
	if p.last, p.begun, p.untimed = dts, true, 0; !begun || step <= 0 || step > leap {
		return false
	}
	packed := time.Duration(max(p.packed, 1))
	before := slices.Sorted(slices.Values(p.steps))
	p.steps = append(p.steps[max(len(p.steps)+1-remembered, 0):], step/packed)
	// A lone hole stands out from the second longest step, whatever the headers say.
	lone := len(before) >= 2 && skips(step, packed, before[len(before)-2])
	return !lone && !skips(step, packed, units*p.frame(rate))
}

// frame returns the step from one picture to the next, in a way that holes cannot lengthen however many they are.
func (p *pace) frame(rate timeline.Ratio) time.Duration {
	track, shortest := frameOf(rate), slices.Min(p.steps)
	film := filmStep
	if len(p.steps) == 1 {
		film = longFilmStep
	}
	if p.stated > 0 && shortest > max(film, track*9/8) {
		return max(p.stated, track) // nothing explains so slow a feed
	}
	// Jitter, and fields that come singly, make steps shorter than a frame.
	return max(shortest, cmp.Or(p.stated, track))
}

func frameOf(rate timeline.Ratio) time.Duration {
	return time.Second * time.Duration(rate.Den) / time.Duration(max(rate.Num, 1))
}

// skips reports whether a step over so many frames lacks a picture. Pulldown makes some half as long again, and a missing picture makes one twice as long.
func skips(step, frames, usual time.Duration) bool { return step >= frames*usual+usual*3/4 }
