package cue

import (
	"slices"

	"lockstep/internal/media/scte35"
)

// ListedThoughCancelled returns the decided breaks whose source cancelled them before they were due.
// The cancel reached the stores too late, and what is listed never changes.
// Each has the End that is known so far.
func (b *Board) ListedThoughCancelled() []Break { return b.undone }

// noteCancelled finds the decided breaks that only a cancelled step starts.
func (b *Board) noteCancelled(cancelled, standing []step) {
	b.undone = nil
	for _, one := range b.decided {
		starts := func(s step) bool {
			return s.Verb == scte35.Out && s.Event == one.Event && s.Type == one.Type && (s.At-one.Start).Abs() < sameSpliceWithin
		}
		if slices.ContainsFunc(cancelled, starts) && !slices.ContainsFunc(standing, starts) {
			one.End = one.end()
			b.undone = append(b.undone, one)
		}
	}
}
