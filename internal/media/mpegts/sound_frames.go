package mpegts

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// SoundFramer cuts one stream's sound into frames. Those stay the same when a remultiplexer groups them into other units.
type SoundFramer struct {
	begun  bool
	rest   []byte        // the start of a frame
	pts    timeline.PTS  // the newest timestamp
	played time.Duration // by the frames that have ended since
	length time.Duration // of the last frame that had any
}

// Cut takes the next unit, and calls each with the frames that it finishes. In a codec whose frames it cannot read, a unit is one.
func (f *SoundFramer) Cut(u Unit, each func(shown timeline.PTS, frame []byte)) {
	if !f.begun {
		u, f.begun = u.FromFrameStart(), true
	}
	data, carried, timed := slices.Concat(f.rest, u.Data), len(f.rest), u.Timed
	at := 0
	for {
		if timed && at >= carried { // a unit's timestamp is that of the first frame to begin in it
			f.pts, f.played, timed = u.PTS, 0, false
		}
		if at+soundHeader > len(data) {
			break
		}
		size, length := u.Stream.soundFrame(data[at:], f.length)
		if size == 0 {
			size, f.begun = len(data)-at, false
		}
		if at+size > len(data) {
			break
		}
		each(f.pts+timeline.PTSOf(f.played), data[at:at+size])
		at, f.played = at+size, f.played+length
		if length > 0 {
			f.length = length
		}
	}
	f.rest = data[at:]
}
