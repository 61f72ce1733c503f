package anchor

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// A blackout names slots, but it is meant for the pictures that came during it, and those may air sooner or later than they came.
// The voters record by how much, in the decision that moves them. Stores then hide as many more segments on the blackout's outputs:
//
//	came     ... b b b b b | p p p p p p p p p p p p
//	placed   ... b b b b b | b b b p p p p | p p p p p p p
//	hidden   ... planned   | one later     |
//
// A picture's time counts both by the hosts' clocks and by the channel's own, since a blackout "at once" goes by that.
// See journal/bugs/moved-push-outlasts-a-blackout.md.

const (
	// leastLead is twice the step in which sites state their delays. A smaller lead cannot be told from none.
	leastLead = leastJump / 4
	maxMoves  = 16
)

// Move says by up to how many segments the pictures of a slot air sooner or later than they came. It holds until the next one's From.
type Move struct {
	From          timeline.Slot // starts a segment
	Sooner, Later int64
}

// Moves are in order. They are recorded only while the channel has blackouts.
type Moves []Move

// Hidden returns the slots that may have pictures of a blackout.
func (all Moves) Hidden(b config.Blackout, ch *config.Channel) span.Set[timeline.Slot] {
	hidden, until := span.Range(b.From, b.To), config.Forever
	for _, m := range slices.Backward(all) {
		from, to := b.From-ch.Slots(m.Sooner), min(b.To, config.Forever-ch.Slots(m.Later))+ch.Slots(m.Later)
		if b.From < b.To && max(from, m.From) < min(to, until) {
			hidden = hidden.Union(span.Range(max(from, m.From), min(to, until)))
		}
		until = m.From
	}
	return hidden
}

func (all Moves) last() Move {
	if len(all) == 0 {
		return Move{}
	}
	return all[len(all)-1]
}

// with returns them with one more. It takes in any that would have started later, and the oldest are merged to make room.
func (all Moves) with(m Move) Moves {
	for len(all) > 0 && all.last().From >= m.From {
		all, m = all[:len(all)-1], m.covering(all.last())
	}
	if last := all.last(); last.covers(m) && m.covers(last) {
		return slices.Clip(all)
	}
	if all = append(slices.Clone(all), m); len(all) > maxMoves {
		all[1] = all[0].covering(all[1])
	}
	return newest(all, maxMoves)
}

func (all *Moves) code(c *codec.Coder) { codeList(c, all, maxMoves, codeMove) }

func codeMove(c *codec.Coder, m *Move) {
	codec.Int(c, &m.From)
	codec.Int(c, &m.Sooner)
	codec.Int(c, &m.Later)
	c.Check(m.From >= 0 && m.Sooner >= 0 && m.Later >= 0, "a move is negative")
}

func (m Move) covers(other Move) bool { return m.Sooner >= other.Sooner && m.Later >= other.Later }

func (m Move) covering(other Move) Move {
	return Move{m.From, max(m.Sooner, other.Sooner), max(m.Later, other.Later)}
}

// moveOf returns one from a slot's segment on, which covers pictures that air so much later than they came, unless that is slight.
func (s *Scene) moveOf(n timeline.Slot, slight time.Duration, all ...time.Duration) Move {
	segments := func(d time.Duration) int64 {
		if d <= slight {
			return 0
		}
		return int64((d-rounding)/s.Channel.SegmentDuration()) + 1
	}
	return Move{s.Channel.SegmentStart(n), segments(-slices.Min(all)), segments(slices.Max(all))}
}

func (s *Scene) recordsMoves() bool { return s.Accounted && len(s.Channel.Blackouts) > 0 }

// noteMove records that a new anchor puts pictures so much later than the channel's time would. Its first slot may also have some of the anchor before.
func (v *Voter) noteMove(next *Decision, a Anchor, by time.Duration, s *Scene) {
	if s.recordsMoves() {
		own := s.moveOf(a.From, frameOf(s.Channel), by)
		next.Moves = next.Moves.with(own.covering(s.moveOf(a.From, leastLead, v.lead(s)+by, next.Room)).covering(next.Moves.last()))
	}
}

// leadsNow returns all the distances at which pictures may now air from when they came, or were sent.
func (v *Voter) leadsNow(next *Decision, s *Scene) []time.Duration {
	lead, active := v.lead(s), v.active(s)
	other := v.sightings(active.Other(), s).that(Placed).lead() // it may fill in
	all := []time.Duration{lead, next.Room, other, lead + other}
	for i := range Inputs {
		series := next.series(i, next.lastAnchor(i).Series)
		for n := 1; n < len(series); n++ {
			if series[n].From >= s.slotAt(v.channelTime(s))-s.Channel.Slots(1) && series[n].From == series[n-1].Until { // a step forward repeats pictures, unless it skips slots
				all = append(all, max(between(series[n-1].Offset, series[n].Offset), 0))
			}
		}
	}
	return all
}

// proposeMove keeps the newest move in step with those. It is widened at once, and narrowed once the pictures that it was for have aired.
func (v *Voter) proposeMove(next *Decision, words sightings, s *Scene) bool {
	if !s.recordsMoves() || !v.clock.remembered {
		return false
	}
	now, last, leads := v.channelTime(s), next.Moves.last(), v.leadsNow(next, s)
	needed := s.moveOf(s.slotAt(now-max(v.lead(s), 0)), leastLead, leads...)
	ample := s.moveOf(s.segmentFrom(now)+s.Channel.Slots(last.Later), leastLead/2, leads...)
	isTooWide := len(words.that(Placed)) > 0 && !ample.covers(last) && last.From < ample.From && slices.Equal(next.Moves, v.decision.Moves)
	switch hasBeenTooWide := v.tooWide.note(isTooWide, s.Now) >= driftAfter; {
	case !last.covers(needed):
		next.Moves = next.Moves.with(needed.covering(last))
	case hasBeenTooWide:
		next.Moves = next.Moves.with(Move{ample.From, min(ample.Sooner, last.Sooner), min(ample.Later, last.Later)})
	}
	return !slices.Equal(next.Moves, v.decision.Moves)
}

func frameOf(ch *config.Channel) time.Duration {
	rate := ch.FinestGrid().Rate
	return timeline.NewRatio(rate.Den, rate.Num).Times(1)
}
