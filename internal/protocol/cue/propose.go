package cue

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// Neighbours are the nearest slots on each side of a proposal whose breaks are fixed. After an outage, live slots are decided
// before older ones, so there may be later ones too. Each break must still start once, end once, and be in every slot between.
type Neighbours struct {
	Before  outcome.Cues
	Settled time.Duration // where that slot ends

	After outcome.Cues
	Next  time.Duration // where that slot starts; 0 if there is none
	Live  time.Duration // where the last of the later ones ends
}

// Propose returns the breaks of the slots in [from, to). A start or an end that a fixed slot has missed is marked after it.
func (b *Board) Propose(from, to time.Duration, fixed Neighbours) outcome.Cues {
	var all []Break
	running, later := Unpack(fixed.Before), Unpack(fixed.After)
	for _, one := range later {
		if one.Opens < to {
			all = append(all, one.open())
		}
	}
	for _, one := range b.renewedAt(from).breaks {
		if i := slices.IndexFunc(running, one.Is); i >= 0 { // that slot may only have been voted on
			if one.Opens = running[i].Opens; running[i].Closed() {
				continue
			}
		}
		isNew := one.Opens == 0
		isMissed := isNew && slices.Contains(b.missed, one.Start)
		if isNew && b.isAboutToMove(one, one.Start) {
			continue
		}
		mayEndLater := !one.Closed() && b.isAboutToMove(one, one.end())
		if isNew {
			one.Opens = max(one.Start, fixed.Settled)
		}
		if !one.Closed() {
			if one.End = one.end(); one.End < fixed.Settled && !isMissed && !slices.ContainsFunc(running, one.Is) {
				continue
			}
			one.Closes = max(one.End, fixed.Settled, one.Opens)
		}
		switch {
		case slices.ContainsFunc(later, one.Is):
			continue
		case fixed.Next == 0 && mayEndLater:
			one = one.open()
		case fixed.Next == 0 || one.Closes < fixed.Next:
		case one.Closes < fixed.Live: // the slots that have its end were decided without it
			one.Closes = fixed.Next - 1
		case isNew: // it is still running, and starts with the live slots
			continue
		}
		if one.Closes >= to {
			one = one.open()
		}
		if one.Touches(from, to) {
			all = append(all, one)
		}
	}
	slices.SortFunc(all, byStart)
	return Pack(longestFirst(all))
}
