package retention

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/store/slots"
)

// decidingSegments is how far behind live a voter may be, within the promise on lag.
const decidingSegments = 3

// Statement says what the store has of the channel that it may not free. The channel must have a Cfg. end is its decided end, or 0.
func (ch *Channel) Statement(end timeline.Slot) holdings.Statement {
	s := holdings.Statement{Archived: ch.Archives.Proof(), Copies: make([]Slots, len(ch.Tracks))}
	unproved := span.Range(ch.Cfg.First, ch.Cfg.End).Minus(s.Archived.Twice)
	for i, t := range ch.Tracks {
		s.Copies[i] = heldOf(t, unproved)
		s.Kept = s.Kept.Union(s.Copies[i])
	}
	for _, c := range ch.Suspects.All() {
		if c.Track.Channel == ch.Channel && unproved.Has(c.Slot) && !s.Kept.Has(c.Slot) {
			s.Kept = s.Kept.Union(span.Range(c.Slot, c.Slot+1))
		}
	}
	s.Owed = span.Range(ch.ArchivedBelow(), ch.Top()).Intersect(unproved).Union(s.Kept)
	s.Passed = below(ch.DispensableBelow())
	s.Deciding, s.Recorded = ch.deciding(), end != 0 && len(ch.Archives.regionsBehind(end)) == 0
	return s
}

// heldOf returns those of some slots whose decided copies are on the disk.
func heldOf(t *slots.Track, among Slots) (held Slots) {
	for from, to := range among.Ranges() {
		entries := t.Ledger().Within(from, to)
		for i := range entries {
			switch e, last := &entries[i], len(held)-1; {
			case !e.Val.Held():
			case last > 0 && held[last] == e.From:
				held[last] = e.To
			default:
				held = append(held, e.From, e.To)
			}
		}
	}
	return held
}

func (ch *Channel) deciding() (deciding Slots) {
	from, recent := config.Forever, ch.Slot()-ch.Cfg.Slots(decidingSegments)
	for _, m := range ch.Memberships {
		if !m.Member {
			continue
		}
		from = min(from, ch.FirstUndecided(max(m.From, recent)))
		deciding = deciding.Union(span.Range(max(from, m.From), min(m.To, ch.Slot()+ch.Cfg.Slots(decidingSegments))))
	}
	return deciding
}
