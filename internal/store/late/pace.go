package late

import (
	"time"

	"lockstep/internal/media/timeline"
)

// An outside encoder does not say when it made a segment. One upload that is over max_source_skew old may be part of a backlog,
// or be this moment's pictures under a slow clock. How the uploads follow each other tells the two apart: a backlog gains on
// the present or comes to an end, and a slow clock stays just as far behind. So such a copy is saved as doubted,
// which keeps it from the archives until its encoder's Pace is known. A backlog that gains very slowly looks just like a slow clock,
// so either verdict keeps the copy. One of a slow clock is marked, and clips use it only if they are asked to.

// Lengths of time, in segments.
const (
	quietSegments  = 2  // without an upload end a sequence
	steadySegments = 3  // at one distance from the present show a slow clock, if the sequence then ends
	sureSegments   = 15 // and so many do while it goes on. A backlog that gains one part in thirty is not taken for one
)

// Verdict is what becomes of a doubted copy.
type Verdict uint8

// The verdicts, from the best.
const (
	Genuine Verdict = iota
	Doubted
	SlowClock
)

// Upload is the beginning of a slot's upload.
type Upload struct {
	Slot   timeline.Slot
	Behind time.Duration // how long ago the slot started, by the host's clock
	IsOld  bool          // that is more than max_source_skew
	At     time.Duration // running time

	Segment time.Duration
	Parts   timeline.Slot // slots in a segment
}

// Pace follows one track's uploads. The zero Pace has seen none.
type Pace struct {
	present sequence
	slow    sequence // the last that ended as a slow clock's
}

// sequence is uploads that have come in the order of their slots.
type sequence struct {
	from   timeline.Slot
	last   Upload
	steady Upload // since which they have been equally far behind
	timely bool   // one was not old, so the others' timestamps go on from the right time, or lead up to it
}

// Note takes each upload of the track.
func (p *Pace) Note(u Upload) {
	s := &p.present
	if p.slow.has(u.Slot) {
		p.slow = sequence{}
	}
	if u.Slot < s.last.Slot || u.Slot > s.last.Slot+quietSegments*u.Parts || s.last == (Upload{}) {
		if s.isSteadyFor(steadySegments) {
			p.slow = *s
		}
		*s = sequence{from: u.Slot, steady: u}
	}
	if (u.Behind - s.steady.Behind).Abs() > u.Segment/2 {
		s.steady = u
	}
	s.last, s.timely = u, s.timely || !u.IsOld
}

// Doubts reports whether a copy that has just been uploaded must wait for a Verdict.
func (p *Pace) Doubts(n timeline.Slot) bool {
	return p.present.has(n) && !p.present.timely || p.slow.has(n)
}

// Verdict judges a doubted copy, at a running time. One from before a restart shares the fate of the uploads that follow.
func (p *Pace) Verdict(n timeline.Slot, now, segment time.Duration) Verdict {
	s := &p.present
	segment = max(segment, s.last.Segment) // the store has no plan of a channel that is archived
	ended := now-s.last.At >= quietSegments*segment
	switch {
	case s.last == (Upload{}) && now < sureSegments*segment:
		return Doubted
	case p.slow.has(n), s.isSteadyFor(sureSegments), ended && s.isSteadyFor(steadySegments):
		return SlowClock
	case s.timely, ended:
		return Genuine
	}
	return Doubted
}

// showsBacklog reports whether the uploads have changed their distance from the present, and did not end at a steady one.
func (p *Pace) showsBacklog() bool {
	return p.present.steady.Slot > p.present.from && !p.present.isSteadyFor(steadySegments)
}

func (s *sequence) has(n timeline.Slot) bool {
	return s.last != Upload{} && s.from <= n && n <= s.last.Slot
}

func (s *sequence) isSteadyFor(segments timeline.Slot) bool {
	return s.last != Upload{} && !s.timely && s.last.Slot-s.steady.Slot >= segments*s.last.Parts
}
