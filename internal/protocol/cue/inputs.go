package cue

import (
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"slices"
	"time"
)

// Turn puts one of a channel's inputs on air from a time.
type Turn struct {
	From   time.Duration
	Source Source
}

// TurnsOf returns those of a channel's switches, as a voter knows them.
func TurnsOf(ch *config.Channel, voter *anchor.Voter) (turns []Turn) {
	for _, s := range voter.Decision().Switches {
		turns = append(turns, Turn{ch.Segment.Times(voter.AirsFrom(s)), SourceOf(s.Input)})
	}
	return turns
}

// Follow takes the turns, in order. Before the first, the primary is on air.
func (b *Board) Follow(turns []Turn) {
	if !slices.Equal(turns, b.turns) {
		b.turns = turns
		b.resolve()
	}
}

// Await keeps the splices that a new anchor is about to move out of proposals.
func (b *Board) Await(slips anchor.Slips) { b.slips = slips }

// isAboutToMove reports whether a break's start or end names a picture that had not come when its input slipped.
func (b *Board) isAboutToMove(one Break, splice time.Duration) bool {
	for input := range anchor.Inputs {
		if source, reached := SourceOf(input), b.slips[input]; reached != 0 && splice > reached && b.sourceOf(one) == source {
			return b.isOnAir(source, splice)
		}
	}
	return false
}

func (b *Board) isOnAir(source Source, at time.Duration) bool {
	active := SourceOf(anchor.Primary)
	for _, turn := range b.turns {
		if turn.From <= at {
			active = turn.Source
		}
	}
	return source.bearsOn(active)
}

// onAirUntil returns the first time in [from, to) at which an input is off air, or else to.
func (b *Board) onAirUntil(source Source, from, to time.Duration) time.Duration {
	if !b.isOnAir(source, from) {
		return min(from, to)
	}
	for _, turn := range b.turns {
		if turn.From > from && !b.isOnAir(source, turn.From) {
			to = min(to, turn.From)
		}
	}
	return to
}

// airs reports whether a step may start a break, or pass a message on. Its input must be on air when it is due.
// Filling a slot does not put an input on air, since its breaks may be its own.
//
// A switch skips the difference between the inputs' delays, and a break that both announce may start in what is skipped.
// So that of the input which is just about to come on air counts too, unless the other's has begun, or is due while that is still on air.
func (b *Board) airs(s step, all []step) bool {
	if b.isOnAir(s.Source, s.At) {
		return !b.runsByTwin(s)
	}
	isRunning := func(one Break) bool { return one.Type == s.Type && one.Start <= s.At && s.At < one.end() }
	airsInstead := func(other step) bool { return s.isTwin(other) && b.isOnAir(other.Source, other.At) }
	isCovered := b.runsByTwin(s) || slices.ContainsFunc(b.breaks, isRunning) || slices.ContainsFunc(all, airsInstead)
	return b.isOnAir(s.Source, s.At+sameSpliceWithin) && !isCovered
}

// mayEnd reports whether a return bears on a break. An input that has left the air still ends those that it began.
func (b *Board) mayEnd(s step, one Break) bool {
	began := b.isOnAir(s.Source, one.Start) || b.sourceOf(one) == s.Source
	return began || b.isOnAir(s.Source, s.At) || b.isOnAir(s.Source, s.At+sameSpliceWithin)
}
