package transcoder

import (
	"lockstep/internal/media/mpegts"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"slices"
	"time"
)

// An input can keep arriving and still make no whole segments: it keeps losing packets, or lacks a track's sound.
// The voters are told, so that they can put the other input on air.

// spell is a time in which an input had a fault in every segment or two.
type spell struct{ from, to time.Duration }

// faults has the latest of each kind. Losses are dated by when they came, which may be a delay line's length ago.
type faults struct {
	losses losses
	lacks  [config.MaxTracks]spell
}

// losses is when an input has lost packets. Lost sound counts though it is lost more rarely.
type losses struct {
	spell spell
	sound [3]time.Duration // the latest in different segments, oldest first
}

// soundSegments is within how many those must lie to count.
const soundSegments = 10

func (l *losses) note(at, segment time.Duration, isSound bool) {
	l.spell.note(at, segment)
	if isSound && at-l.sound[2] >= segment {
		l.sound = [...]time.Duration{l.sound[1], l.sound[2], at}
	}
}

func (l *losses) goOn(now, segment time.Duration) bool {
	return l.spell.lasts(now, segment) || l.sound[0] != 0 && now-l.sound[0] <= soundSegments*segment
}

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
	if f.takes(s) {
		f.breakPast(s)
		f.faults.losses.note(f.eventAt, f.cfg.SegmentDuration(), s != f.video)
	}
}

func (f *feed) takes(s *mpegts.Stream) bool {
	return s == f.video || slices.ContainsFunc(f.sounds, func(c choice) bool { return c.stream == s })
}

func (f *feed) keepsLosing() bool { return f.faults.losses.goOn(f.eventAt, f.cfg.SegmentDuration()) }

func (f *feed) reportFaults() {
	segment := f.cfg.SegmentDuration()
	if f.video != nil && f.heard(f.video) {
		for _, track := range f.unfedTracks() {
			f.faults.lacks[track].note(f.now.Mono, segment)
		}
	}
	found := anchor.Faults{Loses: f.keepsLosing()}
	for _, lack := range f.faults.lacks {
		if lack.lasts(f.now.Mono, segment) {
			found.Lacks++
		}
	}
	if f.isObserved() {
		f.follower.SetFaults(f.which, found)
	}
}

func (f *feed) unfedTracks() []int {
	return f.tracksWhere(func(i int) bool { return f.streamOf(f.laneOf(i)) == nil })
}
