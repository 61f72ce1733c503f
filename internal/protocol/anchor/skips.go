package anchor

import (
	"time"

	"lockstep/internal/media/timeline"
)

// When the hosts' clocks are put forward, a feed that is on air is left far behind them. The channel then skips that time, between two
// segments. No picture is left out or repeated, and the slots between are gaps, as on any other channel:
//
//	pictures  ... 7 8 9 |                | 10 11 12 ...
//	anchor    old       | none, an hour  | new
//
// The hole in the anchors is the only record. Once decided it holds for both inputs, for any series that is decided before it is
// reached, and for the channel's time though no feed comes. See journal/bugs/feed-keeps-the-time-from-before-a-correction.md.

// skip is the slots [from, to), and how long they last. The zero skip has none.
type skip struct {
	from, to timeline.Slot
	lasts    time.Duration
}

func (s *Scene) skipOf(from, to timeline.Slot) skip {
	grid := s.Channel.FinestGrid()
	return skip{from, to, grid.FrameTime(grid.FirstFrame(to)) - grid.FrameTime(grid.FirstFrame(from))}
}

// lastSkip returns the newest. 9b6c3242 has left holes of a few segments beside blackouts, which are none.
func (d *Decision) lastSkip(s *Scene) (last skip) {
	for _, all := range d.Anchors {
		for n := 1; n < len(all); n++ {
			if from, to := all[n-1].Until, all[n].From; from < to && to > last.to && s.Channel.Segment.Times(to-from) > leastSkip/2 {
				last = s.skipOf(from, to)
			}
		}
	}
	return last
}

// isAhead reports whether slot n is counted as if the skip were still to come. Such a one may lie a little way into it.
func (k skip) isAhead(n timeline.Slot) bool { return n < k.from+(k.to-k.from)/2 }

// past returns a time that has run on into the skip as the one after it, and any other as it is.
func (k skip) past(t time.Duration, s *Scene) time.Duration {
	if n := s.slotAt(t); k.from <= n && k.isAhead(n) {
		return t + k.lasts
	}
	return t
}

// proposeSkip decides one once two hosts' clocks have shown the channel to be further behind than a source can have put it.
func (v *Voter) proposeSkip(next *Decision, words sightings, s *Scene) bool {
	now, behind := v.channelTime(s), -v.lead(s)
	isOnAir := len(words.that(Placed)) > 0 && next.lastAnchor(v.active(s)).Series != 0
	isDue := s.Accounted && isOnAir && behind > max(s.MaxSkew, leastSkip) && !next.lastSkip(s).isAhead(s.slotAt(now))
	if v.farBehind.note(isDue, s.Now) < driftAfter {
		return false
	}
	from := s.segmentFrom(max(now, words.reached()) + notice)
	next.makeSkip(s.skipOf(from, from+s.Channel.Slots(int64(behind/s.Channel.SegmentDuration()))))
	return true
}

// makeSkip has each input's newest anchor go on after a skip, unless it does so already.
func (d *Decision) makeSkip(k skip) {
	for i := range Inputs {
		if a := d.lastAnchor(i); a.Series != 0 && k.isAhead(a.From) {
			a.From = min(a.From, k.from) // though it then has no slot, sites know their time base by it
			d.addAnchor(i, a)
			d.addAnchor(i, Anchor{From: k.to, Offset: advanced(a.Offset, k.lasts), Series: a.Series})
			d.Anchors[i][len(d.Anchors[i])-2].Until = k.from // addAnchor has made a copy
		}
	}
}

// straddlesSkip reports whether a site asks for an offset from before the last skip, while pictures have been placed after it. It soon asks again.
func (v *Voter) straddlesSkip(asking Sighting, placedTo time.Duration, s *Scene) bool {
	k := v.decision.lastSkip(s)
	return k.isAhead(s.slotAt(Anchor{Offset: asking.Fit}.Place(asking.Shown, s.Host))) && !k.isAhead(s.slotAt(placedTo))
}

// behindChannel returns how far a time at this site trails the channel's. Sites reach a skip at different moments, which is no delay.
func (v *Voter) behindChannel(at time.Duration, s *Scene) time.Duration {
	k, now := v.decision.lastSkip(s), v.channelTime(s)
	beyond := func(t time.Duration) time.Duration {
		if k.isAhead(s.slotAt(t)) {
			return t + k.lasts
		}
		return t
	}
	return beyond(now) - beyond(at)
}
