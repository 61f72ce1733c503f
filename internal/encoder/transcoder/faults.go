package transcoder

import (
	"lockstep/internal/media/mpegts"
	"slices"
	"time"
)

// An input can keep arriving and still make no whole segments: it keeps losing packets, or lacks a track's sound.
// The voters are told, so that they can put the other input on air.

// spell is a time in which an input had a fault in every segment or two.
type spell struct{ from, to time.Duration }

// faults has the latest spell of each kind. Losses are dated by when they came, which may be a delay line's length ago.
type faults struct{ losses, lacks spell }

// spellSegments is how many whole ones end a spell, and how many a spell must last to count.
const spellSegments = 2

func (s *spell) note(at, segment time.Duration) {
	if s.to == 0 || at-s.to > spellSegments*segment {
		s.from = at
	}
	s.to = at
}

func (s *spell) lasts(now, segment time.Duration) bool {
	return s.to-s.from > spellSegments*segment && now-s.to <= spellSegments*segment
}

// noteLoss takes each loss or damage, and passes over those in a stream that no track takes.
func (f *feed) noteLoss(s *mpegts.Stream) {
	if s == f.video || slices.ContainsFunc(f.sounds, func(c choice) bool { return c.stream == s }) {
		f.past = kept{}
		f.faults.losses.note(f.eventAt, f.cfg.SegmentDuration())
	}
}

func (f *feed) keepsLosing() bool { return f.faults.losses.lasts(f.eventAt, f.cfg.SegmentDuration()) }

func (f *feed) reportFaults() {
	segment := f.cfg.SegmentDuration()
	if f.video != nil && f.heard(f.video) && len(f.unfedTracks()) > 0 {
		f.faults.lacks.note(f.now.Mono, segment)
	}
	if f.isObserved() {
		f.follower.SetFaulty(f.which, f.keepsLosing() || f.faults.lacks.lasts(f.now.Mono, segment))
	}
}

func (f *feed) unfedTracks() []int {
	return f.tracksWhere(func(i int) bool { return f.sourceOf(f.laneOf(i)) == nil })
}
