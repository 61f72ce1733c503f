package cue

import (
	"slices"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/scte35"
)

// A cue that is sent in time may still be heard after its whole break is decided, if its track trails the lead.
// The next slot then has the break, with its exact times. That needs proof that no earlier slot has it, so it is listed once.

// Unlisted returns the latest splice that was to start a break which no outcome on the board has, or 0. It may have been withdrawn.
func (b *Board) Unlisted() time.Duration { return b.unlisted }

func (b *Board) lastUnlisted() (at time.Duration) {
	for _, h := range b.signals {
		for _, a := range h.actions {
			if a.Verb == scte35.Out && !slices.ContainsFunc(b.decided, step{h.Signal, a}.repeats) {
				at = max(at, h.At)
			}
		}
	}
	return at
}

// Missed returns the breaks that were over before settled and that no slot has, as those of the slot that starts there.
// The board must have learned the outcome of every slot in [since, settled).
func (b *Board) Missed(since, settled time.Duration) outcome.Cues {
	if len(b.decided) == MaxSignals {
		since = max(since, b.decided[0].Start) // it has let older ones go
	}
	var all []Break
	for _, one := range b.breaks {
		sentInTime := func(h heard) bool { return h.Section == one.Out && h.At == one.Start && h.Sent < one.end() }
		provable := one.Start-repeatsWithin >= since // another hearing may have been listed that much earlier
		if one.Opens == 0 && one.end() < settled && provable && slices.ContainsFunc(b.signals, sentInTime) {
			one.End, one.Opens, one.Closes = one.end(), settled, settled
			all = append(all, one)
		}
	}
	return Pack(all)
}
