package ingest

import (
	"time"

	"lockstep/internal/media/cmaf"
)

// Media that names no run and comes with no init segment is read under the last one that the track was sent, even a refused one,
// since its encoder may have been restarted with other settings. But that init segment may also be from a second
// encoder, such as a standby. Nothing in the media says which, so the running encoder keeps its own only on
// two signs together: the other came from elsewhere, and the media has gone on without a break.

// Sender is what is known of where a request comes from.
type Sender struct{ Host, Agent, Connection string }

func (s Sender) sameProgram(other Sender) bool { return s.Host == other.Host && s.Agent == other.Agent }

// steady is the encoder that sent a track's last media.
type steady struct {
	from     Sender
	encoding *encoding     // nil once that encoder may have replaced it
	next     int64         // the decode time that would follow, in the encoder's ticks
	heardAt  time.Duration // of that media

	rivalled  bool // the last init segment came from elsewhere
	nearby    bool // but only by its connection
	continued bool // the encoder has gone on since
}

// hearInit notes an init segment. One program may spread its requests over many connections, so another
// connection alone counts only against one that is refused.
func (s *steady) hearInit(from Sender, refused bool) {
	nearby := from.sameProgram(s.from)
	if nearby && (!refused || from.Connection == s.from.Connection) {
		s.encoding = nil
	}
	s.rivalled, s.nearby, s.continued = true, nearby, false
}

// encodingFor returns the running encoder's encoding, if a request that starts with this moof is its own and
// another's init segment has come since. Otherwise it returns nil.
func (s *steady) encodingFor(from Sender, moof []byte, scratch *[]cmaf.Sample) *encoding {
	if s.encoding == nil || !s.rivalled || !from.sameProgram(s.from) || s.nearby && from.Connection != s.from.Connection {
		return nil
	}
	if !s.continued {
		f, err := cmaf.ReadFragment(moof, s.encoding.Init, scratch)
		if err != nil || f.Samples == 0 || max(f.DecodeTime-s.next, s.next-f.DecodeTime) > f.Duration/f.Samples/2 {
			return nil
		}
	}
	s.continued = true
	return s.encoding
}

// hearMedia notes a fragment that was read under an encoding.
func (s *steady) hearMedia(from Sender, e *encoding, f cmaf.Fragment, now time.Duration) {
	if e != s.encoding {
		*s = steady{encoding: e}
	}
	s.from, s.next, s.heardAt = from, f.DecodeTime+f.Duration, now
}

// running reports whether the encoder has lately sent media.
func (s *steady) running(now, within time.Duration) bool {
	return s.heardAt != 0 && now-s.heardAt < within
}
