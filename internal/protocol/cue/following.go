package cue

import (
	"slices"
	"time"
)

// Following returns the breaks that touch the slot [from, to), given those that it and the slot before were decided with.
//
// Slots are decided side by side, so a cue that reaches the stores as they vote can be in one and not in its neighbour, and no rule
// of voting prevents that. Here the slot before has the last word on which breaks are running as this one starts. So each that
// opens is closed once before it opens again, whatever was decided.
func Following(before, own []Break, from, to time.Duration) (all []Break) {
	for _, b := range own {
		if !b.Touches(from, to) {
			continue
		}
		if i := slices.IndexFunc(before, b.Is); i >= 0 && before[i].runsAt(from) {
			b.Opens = before[i].Opens
		} else {
			b.Opens = max(b.Opens, from)
		}
		all = append(all, b)
	}
	for _, b := range before {
		if b.runsAt(from) && !slices.ContainsFunc(all, b.Is) {
			b.End, b.Closes = min(b.end(), from), from
			all = append(all, b)
		}
	}
	return all
}
