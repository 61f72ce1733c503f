package anchor

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// A feed that catches up makes whole segments before any voter has heard of that, so no Move hides them yet. Only its encoder knows in time.
// So that reports the move which they need, and keeps back each slot that this would hide until the voters have recorded it:
//
//	encoder  "from slot 100 on, pictures air 3 segments later than they came"    it keeps back the three after a blackout
//	store    "the moves are ..., and 3 from slot 100 on"                         it uploads them
//
// One site's word is enough, since a move only hides more. See journal/bugs/catching-up-outruns-a-blackout.md.

// leap is the pictures that have come sooner than the voters can have expected, since a move was last asked for.
type leap struct {
	at        time.Duration // when one was last well ahead of the usual timing, or the time base began
	isPending bool
	first     timeline.PTS
	lead      time.Duration // the greatest; see timeBase
}

// noteLeap takes a picture before the usual timing follows it. That takes up to two windows.
func (b *timeBase) noteLeap() {
	l := &b.leap
	if b.lead-b.usual > leastLead {
		l.at = b.lastAt
	}
	switch {
	case b.lastAt-l.at >= 2*window:
	case l.isPending:
		l.lead = max(l.lead, b.lead)
	default:
		l.isPending, l.first, l.lead = true, b.last, b.lead
	}
}

// clocks follows Answer.Clocks. No answer comes early, so of the last few the least delayed counts.
type clocks struct {
	shifts []time.Duration // from monotonic time
}

func (c *clocks) hear(a *Answer, now time.Duration) {
	const remembered = 8
	if a.Clocks != 0 {
		c.shifts = newest(append(c.shifts, a.Clocks-now), remembered)
	}
}

// NoteLeap asks for the move that an input's pictures need, if some have leapt ahead. It passes over an anchor of an earlier time base.
func (f *Follower) NoteLeap(input Input, by Anchor, ch *config.Channel) {
	if b := &f.inputs[input].base; b.leap.isPending && slices.Contains(f.inputs[input].anchors, by) {
		now := f.Now(b.lastAt)
		// No picture has had a greater lead than one would that came so much sooner than the newest.
		f.Need(f.MoveFor(ch.Segment.Into(by.Place(b.leap.first, now)), by.Place(b.last, now), b.lastAt-(b.leap.lead-b.lead), ch), ch)
		b.leap.isPending = false
	}
}

// MoveFor returns the one from slot n on that covers a picture, by its time since the epoch and the monotonic time at which it came.
// It is zero if the voters record no moves.
func (f *Follower) MoveFor(n timeline.Slot, airsAt, cameAt time.Duration, ch *config.Channel) Move {
	if len(f.clocks.shifts) == 0 {
		return Move{}
	}
	return (&Scene{Channel: ch}).moveOf(max(n, 0), leastLead, max(airsAt-cameAt-slices.Max(f.clocks.shifts), 0))
}

// Need has the reports ask for a move, unless the voters have recorded it or there is nothing to hide.
func (f *Follower) Need(m Move, ch *config.Channel) {
	if len(ch.Blackouts) == 0 || f.Moves().cover(m) {
		return
	}
	if f.unrecorded != (Move{}) {
		m.From = min(m.From, f.unrecorded.From)
	}
	f.unrecorded = m.covering(f.unrecorded)
}

// KeepsBack reports whether some of the slots [from, to) must wait for the move that has been asked for.
func (f *Follower) KeepsBack(from, to timeline.Slot, ch *config.Channel) bool {
	return f.WouldLeak(f.unrecorded, from, to, ch)
}

// WouldLeak reports whether a move hides some of the slots [from, to) that the recorded ones do not.
func (f *Follower) WouldLeak(m Move, from, to timeline.Slot, ch *config.Channel) bool {
	return m.Later > 0 && slices.ContainsFunc(ch.Blackouts, func(b config.Blackout) bool {
		return Moves{m}.Hidden(b, ch).Minus(f.Moves().Hidden(b, ch)).Overlaps(from, to)
	})
}

// cover reports whether they hide all that a move would.
func (all Moves) cover(m Move) bool {
	for _, recorded := range slices.Backward(all) {
		if !recorded.covers(m) || recorded.From <= m.From {
			return recorded.covers(m)
		}
	}
	return Move{}.covers(m)
}

// proposeAsked records the move that the site's encoder asks for.
func (v *Voter) proposeAsked(next *Decision, s *Scene) bool {
	in := &v.inputs[Primary]
	m := in.Unrecorded
	if !s.Accounted || !in.isReported(s) || next.Moves.cover(m) {
		return false
	}
	for _, recorded := range slices.Backward(next.Moves) {
		if m = m.covering(recorded); recorded.From <= m.From {
			break
		}
	}
	next.Moves = next.Moves.with(m)
	return true
}
