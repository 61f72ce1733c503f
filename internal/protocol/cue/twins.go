package cue

import (
	"slices"
	"time"
)

// Both inputs of a channel usually announce each break. Around a switch, those two cues must make one break.

// hasTwin reports whether the other input has said the same.
func (b *Board) hasTwin(s step) bool {
	return slices.ContainsFunc(b.signals, func(h heard) bool { return slices.ContainsFunc(h.steps(), s.isTwin) })
}

// isTwin reports whether two inputs mean one splice. They may number their events apart, and differ in delay.
func (s step) isTwin(other step) bool {
	return !s.Source.bearsOn(other.Source) && s.Verb == other.Verb && s.Type == other.Type && s.Duration == other.Duration &&
		overlap(s.At, other.At, s.planned())
}

// overlap reports whether two starts are near enough to be those of one break, which lasts so long or states no length.
func overlap(x, y, planned time.Duration) bool {
	apart := (x - y).Abs()
	return apart < repeatsWithin && (planned == 0 || apart < max(planned, sameSpliceWithin))
}

// runsByTwin reports whether the other input's cue has started the break that a step is for. One that has run out by then
// does not count: whether or not the switch repeats it, the step's own pictures air too.
func (b *Board) runsByTwin(s step) bool {
	return slices.ContainsFunc(b.breaks, func(one Break) bool {
		hasRunOut := one.Planned > 0 && one.Start+one.Planned <= s.At
		isAlike := one.Type == s.Type && one.Planned == s.planned() && overlap(one.Start, s.At, one.Planned)
		return isAlike && !hasRunOut && !s.Source.bearsOn(b.sourceOf(one))
	})
}

// sourceOf returns that of the signal which started a break, or 0 if that is not known.
func (b *Board) sourceOf(one Break) Source {
	for _, h := range b.signals {
		if h.Section == one.Out && h.At == one.Start {
			return h.Source
		}
	}
	return 0
}
