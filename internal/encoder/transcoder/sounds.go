package transcoder

import (
	"time"

	"lockstep/internal/media/mpegts"
)

// soundPrimes is how much of the sound that came before its keyframe a run starts with.
const soundPrimes = 200 * time.Millisecond

// sound is what is known of one stream's sound since the last loss.
type sound struct {
	meter    mpegts.SoundMeter
	steadier steadier
	recent   []mpegts.Unit // the newest that has come unbroken
	// When a unit last came that was too far from the pictures, and how far.
	farAt, farBy time.Duration
}

// lose forgets all that a loss makes unsure.
func (s *sound) lose() {
	s.meter, s.recent = mpegts.SoundMeter{}, nil
	s.steadier.restart()
}

// primes reports whether the recent units from the i-th on are enough to start ffmpeg with.
func (s *sound) primes(i int) bool {
	return s != nil && i < len(s.recent) && mpegts.Between(s.recent[i].PTS, s.recent[len(s.recent)-1].PTS) > soundPrimes
}

func (f *feed) soundOf(stream *mpegts.Stream) *sound {
	if f.heardOf[stream] == nil {
		f.heardOf[stream] = &sound{}
	}
	return f.heardOf[stream]
}

// hearSound returns a unit of sound as runs are to get it.
func (f *feed) hearSound(u mpegts.Unit) mpegts.Unit {
	const mostUnits = 256 // of a stream whose timestamps stand still
	s := f.soundOf(u.Stream)
	switch missing := s.meter.Missing(u); {
	case missing == 0, f.conceals() && s.steadier.jitters && missing < mostJitter:
	case f.conceals() && missing <= mostConcealed:
		f.concealed.sound += missing
		s.steadier.restart()
	default:
		if f.conceals() && f.hasStalled(u.Stream) {
			f.padUpToHole(u.Stream)
		}
		f.say("some of the feed's sound is missing, so its tracks are short at this site", "slot", f.current(), "missing", missing.Round(time.Millisecond))
		f.losingSound(f, u.Stream)
		for _, r := range f.runs {
			r.missSound(u)
		}
		f.noteLoss(u.Stream)
		s.recent = nil
		s.steadier.restart()
	}
	switch {
	case u.Timed:
		doubted := s.steadier.doubt > 0
		u.PTS = s.steadier.steady(u.PTS, s.meter.Step())
		if u.DTS = u.PTS; doubted && s.steadier.doubt == 0 && !s.steadier.jitters {
			f.log.Info("the timestamps of the feed's sound have moved, as at a splice, and it is padded or trimmed to follow them", "slot", f.current())
		}
	case len(s.recent) > 0:
		u.PTS = s.recent[len(s.recent)-1].PTS
	default:
		return u
	}
	for s.recent = append(s.recent, u); s.primes(1) || len(s.recent) > mostUnits; {
		s.recent = s.recent[1:]
	}
	return u
}

// prime gives a new run of sound the most recent, so that it has settled by its keyframe.
func (f *feed) prime(r *Run) {
	if s := f.heardOf[r.input.stream]; s != nil {
		for _, u := range s.recent {
			r.take(u)
		}
	}
}
