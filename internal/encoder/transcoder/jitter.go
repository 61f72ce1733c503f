package transcoder

import (
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	// steadyOver is how much of a sound's past places it, if its timestamps jitter.
	steadyOver = 10 * time.Second
	// leastJitter is above any rounding of timestamps, and below the 10 ms at which ffmpeg pads or trims.
	leastJitter = 5 * time.Millisecond
	// mostJitter is how far a timestamp may stray before the sound itself is taken to have moved.
	mostJitter = 40 * time.Millisecond
)

// steadier takes the jitter out of one sound's timestamps, since ffmpeg would follow it with drop-outs.
//
// Frames are counted, and put where the recent timestamps put them on average. That depends only on the recent
// feed, so sites agree whenever they started. Timestamps that move only one way, by drift or at a splice, stay as they are.
type steadier struct {
	jitters bool // they have lately moved both ways; this outlasts a break in the count
	recent  []stray
}

// stray is how much later a timestamp is than the count of frames, which starts anywhere.
type stray struct {
	at timeline.PTS
	by time.Duration
}

// restart says that the count of frames is broken.
func (s *steadier) restart() { s.recent = nil }

// steady returns the time for a unit whose timestamp is step later than the unit before led to expect.
func (s *steadier) steady(pts timeline.PTS, step time.Duration) timeline.PTS {
	const mostUnits = 2048 // of a stream whose timestamps stand still
	if len(s.recent) > 0 {
		step += s.recent[len(s.recent)-1].by
	}
	s.recent = append(s.recent, stray{pts, step})
	full := false
	for mpegts.Between(s.recent[0].at, pts) > steadyOver || len(s.recent) > mostUnits {
		s.recent, full = s.recent[1:], true
	}
	var mean, rise, fall time.Duration
	lowest, highest := s.recent[0].by, s.recent[0].by
	for _, r := range s.recent {
		lowest, highest = min(lowest, r.by), max(highest, r.by)
		mean, rise, fall = mean+r.by-step, max(rise, r.by-lowest), max(fall, highest-r.by)
	}
	if mean /= time.Duration(len(s.recent)); mean.Abs() > mostJitter {
		s.recent = []stray{{at: pts}}
		return pts
	}
	if s.jitters = min(rise, fall) > leastJitter || s.jitters && !full; !s.jitters {
		return pts
	}
	return (pts + timeline.PTSOf(mean)) & (timeline.PTSWrap - 1)
}
