package cue

import (
	"slices"

	"lockstep/internal/outcome"
)

// Nesting says whether a break began inside another. Each of its slots repeats that, since it may outlast the other.
type Nesting uint8

// The kinds of Nesting. It is stated from version outcome.Accounted on, for a break that interrupts the programme and has begun.
const (
	Unstated Nesting = iota
	Outermost
	Inside
)

// BeganInside reports whether a break began inside another. If it does not say, only those before it in all can tell.
func (b Break) BeganInside(all []Break) bool {
	if b.Nesting != Unstated {
		return b.Nesting == Inside
	}
	holds := func(outer Break) bool { return outer.Interrupts() && outer.Holds(b.Start) }
	return slices.ContainsFunc(all[:max(0, slices.IndexFunc(all, b.Is))], holds)
}

// WithNesting states that of each break in a proposal. What a fixed slot has said of one stands.
func (b *Board) WithNesting(own outcome.Cues, fixed Neighbours) outcome.Cues {
	all := Unpack(own)
	for i := range all {
		if one := &all[i]; one.Interrupts() {
			one.Nesting = b.nestingOf(*one, all, fixed)
		}
	}
	return Pack(all)
}

func (b *Board) nestingOf(one Break, own []Break, fixed Neighbours) Nesting {
	witnesses := [][]Break{Unpack(fixed.Before), Unpack(fixed.After), own}
	for _, all := range witnesses {
		if i := slices.IndexFunc(all, one.Is); i >= 0 && all[i].Nesting != Unstated {
			return all[i].Nesting
		}
	}
	if one.BeganInside(own) || one.BeganInside(b.breaks) {
		return Inside
	}
	return Outermost
}
