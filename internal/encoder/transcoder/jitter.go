package transcoder

import (
	"slices"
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
	// longestSwing is how long sound waits, when its timestamps first move, to see whether they move back. Viewers of parts bear that much.
	longestSwing = 300 * time.Millisecond
)

// steadier takes the jitter out of one sound's timestamps, since ffmpeg would follow it with drop-outs.
//
// Frames are counted, and put where the recent timestamps put them on average. That depends only on the recent
// feed, so sites agree whenever they started. Timestamps that move only one way, by drift or at a splice, stay as they are.
type steadier struct {
	jitters bool // they have lately moved both ways; this outlasts a break in the count
	recent  []stray
	level   time.Duration // the mean of those, while they jitter
	// calm is how long the timestamps have lain still, and doubt how much longer a first move may yet prove to be a swing.
	calm, doubt time.Duration
}

// stray is how much later a timestamp is than the count of frames, which starts anywhere.
type stray struct {
	at timeline.PTS
	by time.Duration
}

// restart says that the count of frames is broken.
func (s *steadier) restart() { s.recent, s.calm, s.doubt = nil, 0, 0 }

// steady returns the time for a unit whose timestamp is step later than the unit before led to expect.
func (s *steadier) steady(pts timeline.PTS, step time.Duration) timeline.PTS {
	const mostUnits = 2048 // of a stream whose timestamps stand still
	var passed time.Duration
	if len(s.recent) > 0 {
		passed = max(mpegts.Between(s.recent[len(s.recent)-1].at, pts), time.Millisecond)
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
		s.recent, s.calm, s.doubt = []stray{{at: pts}}, 0, 0
		return pts
	}
	if s.jitters = min(rise, fall) > leastJitter || s.jitters && !full; !s.jitters {
		s.watchSwing(passed)
		return pts
	}
	s.doubt, s.level = 0, step+mean
	return s.revised(pts)
}

// watchSwing follows each timestamp while they are not known to jitter. Ones that keep moving one way are doubted only once.
func (s *steadier) watchSwing(passed time.Duration) {
	newest := s.recent[len(s.recent)-1]
	calm := s.calm
	s.calm, s.doubt = calm+passed, max(s.doubt-passed, 0)
	for _, r := range slices.Backward(s.recent) {
		if (newest.by - r.by).Abs() > leastJitter {
			if s.calm = 0; calm > longestSwing {
				s.doubt = longestSwing
			}
			return
		}
		if mpegts.Between(r.at, newest.at) > longestSwing {
			return
		}
	}
}

// revised returns the time for a recent timestamp, by all that is known now.
func (s *steadier) revised(pts timeline.PTS) timeline.PTS {
	for _, r := range slices.Backward(s.recent) {
		if r.at == pts && s.jitters {
			return (pts + timeline.PTSOf(s.level-r.by)) & (timeline.PTSWrap - 1)
		}
	}
	return pts
}

// doubtedSound is the units that a run keeps from its ffmpeg while their timestamps are in doubt.
type doubtedSound []mpegts.Unit

// take is called with each unit that the steadier has dealt with.
func (d *doubtedSound) take(u mpegts.Unit, s *steadier, write func(mpegts.Unit)) {
	const mostUnits = 256 // of a stream that has stopped giving timestamps
	if s.doubt > 0 && len(*d) < mostUnits {
		*d = append(*d, u)
		return
	}
	for i := range *d {
		held := &(*d)[i]
		held.PTS = s.revised(held.PTS)
		held.DTS = held.PTS
	}
	d.release(write)
	write(u)
}

func (d *doubtedSound) release(write func(mpegts.Unit)) {
	for _, u := range *d {
		write(u)
	}
	*d = nil
}
