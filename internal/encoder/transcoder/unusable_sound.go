package transcoder

import (
	"fmt"
	"strings"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// Sound may arrive and yet not air: it cannot be decoded, or its timestamps are far from the pictures'. A feed that conceals
// would hide both. So the Status tells of them, and no store waits for a slot of such sound.

// complaintsLast is how long an ffmpeg may only complain. It gives nothing for the 3 s in which it probes, whatever it is fed.
const complaintsLast = 4 * time.Second

// complaints is the errors that a run's ffmpeg has reported since it last gave a frame, or was silent.
type complaints struct{ first, last time.Duration }

// Complained says that a run's ffmpeg has reported an error. That tells sound which cannot be decoded from a lack of processor time.
func (r *Run) Complained(said string, now time.Duration) {
	if r.lane == picturesLane || r.over {
		return
	}
	if r.complaints.first <= r.gaveAt || now-r.complaints.last >= silence {
		r.complaints.first = now
	}
	r.complaints.last = now
	if r.isUndecodable() && !r.ending {
		said, _, _ = strings.Cut(strings.TrimSpace(said), "\n")
		r.feed.failures[r.lane] = fmt.Sprintf("the sound for track %s cannot be decoded: %s", r.cutters[0].track.Name, said)
		r.feed.say("the feed's sound cannot be decoded, so its track has gaps until it can", "detail", r.feed.failures[r.lane])
	}
}

func (r *Run) isUndecodable() bool {
	return r.complaints.first > r.gaveAt && r.complaints.last-r.complaints.first >= complaintsLast
}

// giveUpUndecodable closes the slots that the sound has reached. The run goes on, and makes those after it decodes again.
func (r *Run) giveUpUndecodable() {
	if r.isUndecodable() {
		reached := r.cfg.Segment.Into(r.input.to)
		for _, c := range r.cutters {
			c.giveUp(func(n timeline.Slot) bool { return n <= reached })
		}
	}
}

// whySoundIsFar describes a sound of which all that lately came was too far from the pictures to be used, or returns "".
func (f *feed) whySoundIsFar() string {
	for _, s := range f.streams {
		if sound := f.heardOf[s]; sound != nil && sound.farBy != 0 && f.now.Mono-sound.farAt < silence && !f.heard(s) {
			return fmt.Sprintf("the sound on pid %d is stamped %v from its pictures, and the most is %v; give both one clock", s.PID, sound.farBy.Abs().Round(time.Second), soundSkew)
		}
	}
	return ""
}

func (f *feed) noteFar(u mpegts.Unit) {
	s := f.soundOf(u.Stream)
	s.farAt, s.farBy = f.now.Mono, mpegts.Between(f.clock.lastDTS, u.DTS)
}
