package anchor

import (
	"time"

	"lockstep/internal/media/timeline"
)

// timeBase is a stretch of an input in which timestamps keep step with real time.
//
// A picture's lead is how much sooner it came than the first picture's arrival and their timestamps would have it.
type timeBase struct {
	id                 uint64
	first, last, shown timeline.PTS
	beganAt, lastAt    time.Duration
	step, lead         time.Duration // of the last picture
	marks              Marks
	key                *timeline.PTS // when the keyframe that anchors go by is shown

	windowAt time.Duration
	best     [2]time.Duration // the greatest lead in this window, and in the one before
	usual    time.Duration    // follows those; after the first two windows, no faster than a clock drifts
	gained   time.Duration    // how much of that has come at once, as the feed caught up
	leap     leap
}

func newTimeBase(id uint64, dts timeline.PTS, now time.Duration) timeBase {
	return timeBase{id: id, first: dts, last: dts, beganAt: now, lastAt: now, windowAt: now, leap: leap{at: now}}
}

// jumps reports whether a picture's timestamp is neither the next, nor where a silence would have brought it.
func (b *timeBase) jumps(dts timeline.PTS, now time.Duration) bool {
	step, silent := between(b.last, dts), now-b.lastAt
	isNext := step.Abs() <= leastJump
	if silent > leastSlip { // a jump back by about as much would pass for a stall
		isNext = 0 < step && step <= 2*b.step
	}
	return !isNext && (step-silent).Abs() > leastJump
}

// isBackOnTime reports whether a picture's step forward only makes up for the lateness of those before it.
func (b *timeBase) isBackOnTime(dts timeline.PTS, now time.Duration) bool {
	return between(b.last, dts) > 0 && between(b.due(now), dts).Abs() <= leastJump/2
}

// settledAt returns how much sooner than usual the feed now comes, or 0 unless it has settled. One that is catching up after a stall has not.
func (b *timeBase) settledAt(now time.Duration) time.Duration {
	if now-b.windowAt < window || (b.best[0]-b.best[1]).Abs() >= window/4 {
		return 0
	}
	return b.best[0] - b.usual
}

// gain shortens the usual delay at once, or gives some of that back.
func (b *timeBase) gain(by time.Duration) { b.usual, b.gained = b.usual+by, b.gained+by }

func (b *timeBase) take(dts, pts timeline.PTS, now time.Duration) {
	b.step = between(b.last, dts)
	b.lead += b.step - (now - b.lastAt)
	b.last, b.shown, b.lastAt = dts, pts, now
	b.noteLeap()
	if now-b.windowAt >= window {
		b.usual = slewed(b.usual, b.best[0], window)
		b.windowAt = now
		b.best = [2]time.Duration{b.lead, b.best[0]}
	}
	b.best[0] = max(b.best[0], b.lead)
	if now-b.beganAt < 2*window {
		b.usual = max(b.usual, b.lead)
	}
}

// due returns the decode time that would arrive now with the usual delay.
func (b *timeBase) due(now time.Duration) timeline.PTS {
	return advanced(b.last, now-b.lastAt+b.usual-b.lead)
}

// lateness returns how much later than usual the last picture came.
func (b *timeBase) lateness() time.Duration { return b.usual - b.lead }

// slewed moves a value towards a target, by no more than drift could in the time elapsed.
func slewed(value, target, elapsed time.Duration) time.Duration {
	return value + clamped(target-value, elapsed/slewRate)
}

func clamped(d, limit time.Duration) time.Duration { return max(-limit, min(d, limit)) }
