package transcoder

import (
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"time"
)

// A multiplex carries sound some time before or after its pictures. So when the timestamps jump, each stream
// does so at its own moment, and sound from before the jump may still come after the first new picture:
//
//	pictures  ... 98 99 | 20 21 22 23 24 ...
//	sound     ... 95 96   97 98 99 | 20 21 ...
//
// Nothing but its own timestamps shows that such sound belongs with the old pictures.

const (
	// leastStepBack is more than jitter, or a change in the reordering of pictures, takes decode times back by.
	leastStepBack = 200 * time.Millisecond
	// soundOverhangs is how far the last sound before a jump may be past the last picture's decode time.
	soundOverhangs = 500 * time.Millisecond
)

// stamp is a stream's newest timestamp, and when it came.
type stamp struct {
	last timeline.PTS
	at   time.Duration
	late time.Duration // how far it has fallen behind
}

// jumpsTo takes the next, and reports whether neither its order nor a silence explains it. Where pictures may be left out,
// the silence may have come a few steps before: whatever reorders them holds the last before a hole until the first after it comes.
func (s *stamp) jumpsTo(next timeline.PTS, now time.Duration, hasHoles bool) bool {
	was, step := *s, mpegts.Between(s.last, next)
	late := was.late + now - was.at - step
	jumps := was.at != 0 && (step < -leastStepBack || late < -leap)
	if *s = (stamp{last: next, at: now}); hasHoles && was.at != 0 && !jumps {
		s.late = min(max(late, 0), mostConcealed)
	}
	return jumps
}

// seams pairs the jumps of a feed's pictures with those of its sounds.
type seams struct {
	pictures stamp
	sounds   map[*mpegts.Stream]*seam
}

type seam struct {
	stamp
	beganAt  time.Duration // when its first unit came
	ledAt    time.Duration // when it jumped, if the pictures have not yet
	trailing bool          // the pictures have jumped, and it has not yet
	oldEnd   timeline.PTS  // of the pictures before that jump
}

// picture takes the decode time of each as it arrives.
func (all *seams) picture(dts timeline.PTS, now time.Duration, hasHoles bool) {
	end := all.pictures
	if !all.pictures.jumpsTo(dts, now, hasHoles) {
		return
	}
	for _, s := range all.sounds {
		// The pictures may have been away for long, so the sound's jump is dated against their last before it.
		hasLed := s.ledAt != 0 && end.at-s.ledAt < silence || s.beganAt > end.at
		if !hasLed && !s.trailing {
			s.trailing, s.oldEnd = true, end.last
		}
		s.ledAt = 0
	}
}

// sound takes each unit as it arrives. It reports whether that is from before a jump that the pictures have made,
// or the first after one that they have not.
func (all *seams) sound(u mpegts.Unit, now time.Duration) (trails, leads bool) {
	s := all.sounds[u.Stream]
	if s == nil {
		s = &seam{beganAt: now}
		all.sounds[u.Stream] = s
	}
	if !u.Timed {
		return s.trailing, false
	}
	step := mpegts.Between(s.last, u.PTS)
	jumps := s.jumpsTo(u.PTS, now, false)
	if jumps && !s.trailing {
		s.ledAt = now
		return false, step.Abs() > leap // a lesser step keeps its anchor, and ffmpeg trims what it repeats
	}
	past := mpegts.Between(s.oldEnd, u.PTS)
	s.trailing = s.trailing && !jumps && step <= leap && -soundSkew <= past && past <= soundOverhangs
	return s.trailing, false
}
