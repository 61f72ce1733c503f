package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
)

// soundPrimes is how much sound ffmpeg must have had for the other tracks to outlast it.
const soundPrimes = 200 * time.Millisecond

// sound is what is known of one stream's sound since the last loss.
type sound struct {
	meter    mpegts.SoundMeter
	steadier steadier
	// recent is the newest that has come unbroken. A run starts with it, since an ffmpeg that
	// gets nothing of one of its streams makes no track at all.
	recent []mpegts.Unit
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

// hearSound returns a unit of sound as runs are to get it.
func (ch *Channel) hearSound(u mpegts.Unit) mpegts.Unit {
	const mostUnits = 256 // of a stream whose timestamps stand still
	s := ch.heardOf[u.Stream]
	if s == nil {
		s = &sound{}
		ch.heardOf[u.Stream] = s
	}
	if missing := s.meter.Missing(u); missing > 0 {
		ch.say("some of the feed's sound is missing, so its tracks are short at this site", "slot", ch.current(), "missing", missing.Round(time.Millisecond))
		for _, r := range ch.runs {
			r.missSound(u)
		}
		s.recent = nil
		s.steadier.restart()
	}
	switch {
	case u.Timed:
		u.PTS = s.steadier.steady(u.PTS, s.meter.Step())
		u.DTS = u.PTS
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

// stopRelabelled keeps a sound that has changed its language out of a track that now takes another.
func (ch *Channel) stopRelabelled() {
	for _, r := range ch.runs {
		for _, c := range r.cutters {
			s := c.input.stream
			if s.Kind == mpegts.Sound && s.Language != ch.spoken[s] && s != SoundIn(ch.sounds, c.track.Language) {
				r.stop(s)
			}
		}
	}
	ch.spoken = map[*mpegts.Stream]string{}
	for _, s := range ch.sounds {
		ch.spoken[s] = s.Language
	}
}

// usable reports whether a run may start with a sound. A run that is going well is not replaced for one that might not.
func (ch *Channel) usable(s *mpegts.Stream) bool {
	goesWithout := slices.ContainsFunc(ch.runs, func(r *Run) bool { return !r.ending && !r.reads(s) })
	return ch.heard(s) && (ch.heardOf[s].primes(0) || !goesWithout)
}

// prime gives a new run the recent sound of its streams.
func (ch *Channel) prime(r *Run) {
	for _, in := range r.inputs {
		if s := ch.heardOf[in.stream]; s != nil {
			for _, u := range s.recent {
				r.feed(u)
			}
		}
	}
}
