package cue

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// From version outcome.Recorded on, a slot's outcome also announces the breaks that are known to come after it. That binds no later
// slot: an announced break can still be moved or called off. So Unpack leaves them out, and no rule of the vote reads them.

// mostAnnounced bounds what each slot repeats of a schedule that is sent far ahead.
const mostAnnounced = 4

// Announce adds to the breaks of a slot that ends at some time the next few that the board has, as far as there is room.
func (b *Board) Announce(own outcome.Cues, ends time.Duration) outcome.Cues {
	coming := slices.DeleteFunc(slices.Clone(b.breaks), func(one Break) bool { return one.Start < ends || !one.Interrupts() })
	return withAnnounced(own, longestFirst(coming))
}

// AnnounceBetween is Announce for a slot that is decided after a later one. It repeats what the slot before it announced, unless that
// was called off by the later one. So a delayed output, on which every slot is the newest in its turn, drops no break and takes it up again.
func (b *Board) AnnounceBetween(own outcome.Cues, ends time.Duration, fixed Neighbours) outcome.Cues {
	standing := slices.Concat(decode(fixed.After), b.breaks)
	isOver := func(one Break) bool {
		return one.Start < ends || !slices.ContainsFunc(standing, one.Is) || slices.ContainsFunc(Unpack(own), one.Is)
	}
	return withAnnounced(own, slices.DeleteFunc(Announced(fixed.Before), isOver))
}

func withAnnounced(own outcome.Cues, coming []Break) outcome.Cues {
	if len(coming) == 0 {
		return own
	}
	all := Unpack(own)
	for _, one := range coming[:min(len(coming), mostAnnounced, MaxBreaks-len(all))] {
		one = one.open()
		one.Opens, one.Nesting, one.announced = 0, Unstated, true
		all = append(all, one)
	}
	return Pack(all)
}

// Announced returns the breaks that a slot announces, in the order of their starts.
func Announced(cues outcome.Cues) []Break {
	return slices.DeleteFunc(decode(cues), func(b Break) bool { return !b.announced })
}

// Holds reports whether the break runs at some time, as far as its end is known.
func (b Break) Holds(at time.Duration) bool { return b.Start <= at && at < b.end() }
