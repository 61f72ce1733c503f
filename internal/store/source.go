package store

import (
	"slices"
	"time"

	"lockstep/internal/timeline"
)

const (
	// clockDamping keeps an upload that was held up from putting the deadline off.
	clockDamping = 16
	maxDoubted   = 16
)

// frame is the source's time in an upload, and when it came.
type frame struct {
	time  time.Duration // 0 for none
	at    timeline.Instant
	short bool
}

// followSource shows the clock the newest frame since the last tick. Frames that came with it, such
// as the start of a segment that was sent whole, would make the source seem to jump about.
//
// A jump is believed once two frames agree on it. They need not be neighbours: copies that are sent
// again come in between, and may lie on either side.
func (ch *channel) followSource() {
	f := ch.newest
	if ch.newest = (frame{}); f.time == 0 {
		return
	}
	// A short copy waits for its missing frames, so it cannot show alone that the source is behind.
	heldUp := f.short && f.time < ch.clock.Now(f.at)-ch.segment/4
	verdict := timeline.StartsRun
	if !heldUp {
		verdict = ch.clock.Follow(f.at, f.time)
	}
	repeated := verdict == timeline.StartsRun && ch.repeats(f)
	if !heldUp && verdict == timeline.StartsRun && ch.bearsOut(f, repeated) {
		ch.clock.Anchor(f.at, f.time)
		verdict = timeline.BorneOut
	}
	switch verdict {
	case timeline.StartsRun:
		ch.doubted = append(ch.doubted[max(0, len(ch.doubted)-maxDoubted+1):], f)
		if !heldUp && !repeated && !ch.clock.Anchored() && ch.s.since(ch.s.startedAt) < maxResendGrace {
			ch.doubt(f)
		}
	case timeline.Credible, timeline.BorneOut:
		ch.doubted, ch.doubtAt = ch.doubted[:0], never
	default:
	}
}

// doubt notes a frame that disagrees with a clock that has no anchor. It may be live, or sent again.
func (ch *channel) doubt(f frame) {
	behind := max(ch.clock.Now(f.at)-f.time, 0)
	if ch.s.since(ch.doubtAt) <= ch.deadline() {
		if behind > ch.doubtBy+ch.segment/4 {
			return // further behind than an earlier one, so it is being sent again
		}
		behind = min(behind, ch.doubtBy)
	}
	ch.doubtAt, ch.doubtBy = f.at.Mono, behind
}

// mayBeAhead returns how far a clock in doubt may be ahead of the source. No frame comes early, so
// the source has at least got as far as the newest.
func (ch *channel) mayBeAhead() time.Duration {
	if ch.s.since(ch.doubtAt) > ch.deadline() {
		return 0
	}
	return ch.doubtBy
}

// bearsOut reports whether an earlier frame in doubt agrees with f. For a step forward the host's
// clock will do: retries can put the clock back by mistake, but no frame comes early.
// A frame that was shown before counts only beside another slot's, since a retry agrees with itself.
func (ch *channel) bearsOut(f frame, repeated bool) bool {
	return f.time > ch.clock.Now(f.at) && ch.agree(f.time, f.at.Wall.Sub(ch.clock.Epoch)) ||
		ch.follows(f, func(advanced, passed time.Duration) bool {
			return ch.agree(advanced, passed) && (!repeated || ch.slotAt(f.time-advanced) != ch.slotAt(f.time))
		})
}

// repeats reports whether f shows again the time of an earlier frame in doubt, as a retry does.
func (ch *channel) repeats(f frame) bool {
	return f.time < ch.clock.Now(f.at) && ch.follows(f, func(advanced, _ time.Duration) bool { return ch.agree(advanced, 0) })
}

// follows reports whether f fits some frame in doubt that came a while before it.
func (ch *channel) follows(f frame, fits func(advanced, passed time.Duration) bool) bool {
	return slices.ContainsFunc(ch.doubted, func(earlier frame) bool {
		passed := f.at.Mono - earlier.at.Mono
		return passed >= ch.segment/2 && passed <= 2*ch.deadline() && fits(f.time-earlier.time, passed)
	})
}

func (ch *channel) agree(a, b time.Duration) bool { return (a - b).Abs() <= ch.segment/4 }

// mayHaveJumped reports whether an upload has lately been far ahead of the clock.
func (ch *channel) mayHaveJumped() bool {
	return slices.ContainsFunc(ch.doubted, func(f frame) bool { return f.time > ch.now() && ch.s.since(f.at.Mono) < ch.deadline() })
}
