package audience

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// barCodes is how many numbers a picture's bar code can show.
const barCodes = 1 << 24

// slate is the Number of a plain grey picture.
const slate = -2

// Record is what one page showed. Times of day are in milliseconds, a player's own in seconds.
type Record struct {
	Started  int64
	Pictures []Picture
	Playhead []Playhead
	Waits    []int64 // when the video element ran out of media
	Periods  []int64 // when dash.js entered one
	Log      []string
}

// Playhead is one reading of the player's position.
type Playhead struct {
	At    int64
	Time  float64
	Sound int64 // bytes of audio decoded so far
}

// Picture is one frame that reached the screen. Number is its bar code, or negative if it has none.
type Picture struct {
	At, Number int64
	Time       float64
	Height     int
	Decoded    int64 // frames so far, whether shown or dropped
}

// Experience sums up a Record. A busy machine drops pictures that a player has decoded, so frames
// are counted against the playhead and never against the page's own sampling.
type Experience struct {
	Played  bool
	Startup time.Duration // until the picture moved
	Stall   time.Duration // in all, with the playhead stopped, after that
	Waits   int           // times that it ran out of media, after that
	Frozen  time.Duration // the longest that one picture stood
	Jumped  time.Duration // in all, by which the playhead leapt forwards or back
	Slipped int64         // frames by which the pictures' numbers left their times: skipped or repeated
	Missing int64         // frames that the numbers passed and the decoder never saw, give or take its queue
	Slates  int           // pictures that are plain grey
}

func (e Experience) String() string {
	if !e.Played {
		return "never played"
	}
	return fmt.Sprintf("start %.1f s, stall %.1f s, frozen %.1f s, jumped %.1f s, slipped %d, missing %d frames",
		e.Startup.Seconds(), e.Stall.Seconds(), e.Frozen.Seconds(), e.Jumped.Seconds(), e.Slipped, e.Missing)
}

// Judge measures a Record of tracks with the given frames a second.
func (r Record) Judge(rate float64) Experience {
	// The first picture is shown while the player still buffers.
	const warmUp = 5
	if len(r.Pictures) <= warmUp {
		return Experience{}
	}
	moving := r.Pictures[warmUp].At
	e := Experience{Played: true, Startup: milliseconds(moving - r.Started)}

	for _, at := range r.Waits {
		if at > moving {
			e.Waits++
		}
	}

	last := r.Pictures[warmUp]
	numbered := last
	for _, p := range r.Pictures[warmUp+1:] {
		e.Frozen = max(e.Frozen, milliseconds(p.At-last.At))
		last = p
		if p.Number == slate {
			e.Slates++
		}
		if p.Number < 0 {
			continue
		}
		if numbered.Number >= 0 {
			off := FramesBetween(numbered.Number, p.Number) - int64(math.Round((p.Time-numbered.Time)*rate))
			e.Slipped += max(off, -off)
			e.Missing += FramesBetween(numbered.Number, p.Number) - (p.Decoded - numbered.Decoded)
		}
		numbered = p
	}
	e.Frozen = max(e.Frozen, milliseconds(r.Playhead[len(r.Playhead)-1].At-last.At))

	// Readings of the playhead are this coarse.
	const slack = 100 * time.Millisecond
	for i := 1; i < len(r.Playhead); i++ {
		before, after := r.Playhead[i-1], r.Playhead[i]
		passed, moved := milliseconds(after.At-before.At), time.Duration((after.Time-before.Time)*1e9)
		switch {
		case before.At < moving:
		case moved == 0:
			e.Stall += passed
		case moved < 0 || moved > passed+slack:
			// A player that reloads leaps to zero and back, by decades. A few such leaps must not overflow.
			e.Jumped += min(moved.Abs(), 24*time.Hour)
		}
	}
	return e
}

// WithoutJoiningWait takes out a wait for a Period that dash.js met within half a second of its first picture, and reports whether
// there was one. It pauses for that long before it asks for such a Period's first segment.
func (r Record) WithoutJoiningWait() (Record, bool) {
	const pause, entered = 500, 1000 // milliseconds from the first picture, at most
	if len(r.Pictures) == 0 {
		return r, false
	}
	first, all := r.Pictures[0].At, len(r.Waits)
	r.Waits = slices.DeleteFunc(slices.Clone(r.Waits), func(wait int64) bool {
		return first < wait && wait <= first+pause && slices.ContainsFunc(r.Periods, func(at int64) bool { return wait < at && at <= first+entered })
	})
	return r, len(r.Waits) < all
}

// endsWithSound reports whether audio was decoded in the Record's last second.
func (r Record) endsWithSound() bool {
	return slices.ContainsFunc(r.Playhead, func(p Playhead) bool {
		last := r.Playhead[len(r.Playhead)-1]
		return last.At-p.At <= 1000 && p.Sound < last.Sound
	})
}

// FramesBetween returns how many frames lie from one bar code, or frame index, to another.
func FramesBetween(from, to int64) int64 {
	return (to-from+barCodes/2)&(barCodes-1) - barCodes/2
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
