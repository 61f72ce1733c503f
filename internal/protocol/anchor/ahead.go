package anchor

import "time"

// No picture is skipped to keep time with the hosts' clocks, unless the source's own clock is fast. A feed that catches up keeps its
// anchor, and a push whose place is taken goes after the one before. Either puts the channel ahead of the clocks:
//
//	sent    0 1 2 3 4 5 6 7 8 9
//	came    0 1 2 . . 3 4 5 6789     it is two late, and then catches up
//	placed  0 1 2 . . 3 4 5 6 7 8 9  so the channel ends two ahead
//
// Decision.Room records how far, and only a lead beyond that counts as drift. The time is won back where there are no pictures: it
// stands still while nobody sends, and a feed that gets late again first uses up what it has gained. See journal/staying-ahead.md.

// MostAhead returns how far ahead of the clocks a channel may get in that way. Stores take no segment from beyond maxSkew.
func MostAhead(maxSkew time.Duration) time.Duration { return min(mostAhead, maxSkew/2) }

// mostRoom leaves out what the plan's offset has taken of that.
func (d *Decision) mostRoom(s *Scene) time.Duration { return MostAhead(s.MaxSkew - 2*max(d.Lead, 0)) }

// room is what a voter has seen of late that bears on Decision.Room.
type room struct {
	shift   time.Duration // of its clock at the last step, or 0
	hasLept bool          // the channel's time has, and no decision has made room for that
	unused  stopwatch     // since the channel was last as far ahead as it may be
}

// lead returns how far the channel is ahead of the clocks.
func (v *Voter) lead(s *Scene) time.Duration { return borneOut(v.leads(s), v.decision.Lead) }

// noteRoom follows keepTime. Drift never moves the time by a leap.
func (v *Voter) noteRoom(s *Scene) {
	r, spare := &v.room, v.decision.Room-max(v.lead(s), 0)
	leaps := r.shift != 0 && v.clock.shift-r.shift > leastJump
	if r.shift = 0; v.clock.remembered {
		r.shift = v.clock.shift
	}
	r.hasLept = (r.hasLept || leaps) && spare < -leastLead && v.decision.Room < v.decision.mostRoom(s)
	r.unused.note(spare > leastLead, s.Now)
}

// proposeRoom makes room for a feed that has caught up, and takes it from one that has stayed late for good.
func (v *Voter) proposeRoom(next *Decision, s *Scene) bool {
	if next.Room == v.decision.Room && (v.room.hasLept || v.room.unused.elapsed(s.Now) > longestHoldUp) {
		next.setRoom(v.lead(s), s)
	}
	return next.Room != v.decision.Room
}

func (d *Decision) setRoom(room time.Duration, s *Scene) {
	if s.Accounted {
		d.Room = max(min(room, d.mostRoom(s)), 0)
	}
}

// makeRoom is for the active input's new series. That puts pictures so much later than the channel's time would, and may put off those of a late feed.
func (v *Voter) makeRoom(next *Decision, moved, putOff time.Duration, s *Scene) {
	switch lead := v.lead(s); {
	case putOff > 0: // it may yet catch up by as much
		next.setRoom(max(max(next.Room, lead)+putOff, lead+moved), s)
	case moved > leastLead:
		next.setRoom(lead+moved, s)
	default:
		next.setRoom(min(next.Room, lead), s)
	}
}

// mayMove reports whether a time base may be put so much later than it came.
func (v *Voter) mayMove(next *Decision, i Input, by time.Duration, s *Scene) bool {
	lead := v.lead(s)
	isSmall := s.Channel.Feed.Conceal && by <= s.smallMove() && lead <= next.driftLimit(i, s)
	return isSmall || s.Accounted && lead+by <= next.mostRoom(s)
}

// smallMove returns the greatest that needs no room.
func (s *Scene) smallMove() time.Duration {
	return s.Channel.SegmentDuration() + s.coarseness() + leastJump
}

// mayBeMoved reports whether joined can have given an anchor to a time base for which this site would ask another offset.
func (v *Voter) mayBeMoved(i Input, a Anchor, s *Scene) bool {
	moved, isJoined := between(v.fit(i, s), a.Offset), s.Channel.Feed.Conceal || v.inputs[i].Join.isStated()
	return isJoined && 0 < moved && moved <= s.smallMove()+s.coarseness()+v.decision.Room
}

// driftLimit returns how far the channel may be ahead of the clocks, beyond its room, before that is corrected. Copied pictures move by a
// whole segment, so they have one more once their sender has reconnected.
func (d *Decision) driftLimit(i Input, s *Scene) time.Duration {
	limit := max(maxDrift, s.coarseness())
	if s.Channel.Feed.Conceal && len(d.series(i, d.lastAnchor(i).Series)) < len(d.Anchors[i]) {
		limit += s.coarseness()
	}
	return limit
}
