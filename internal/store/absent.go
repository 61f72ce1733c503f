package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Which tracks a slot has follows from its voter set, and is entered as marks on its lead track's
// outcome. So a store that missed a cluster file cannot see a slot differently. A track
// that the slot lacks gets an Absent entry in its ledger, which needs no vote and overrides any.

var absent = entry{Choice: outcome.Choice{Marks: outcome.Absent}}

func (ch *channel) lead() *track { return ch.tracks[ch.cfg.Lead()] }

// markAbsent enters what the lead track's outcomes in [from, to) imply for the other tracks.
func (ch *channel) markAbsent(from, to timeline.Slot) {
	mayLackAny := len(ch.tracks) > ch.cfg.OpeningTracks()
	for _, e := range ch.lead().ledger.Within(from, to) {
		if !mayLackAny && !e.Val.Marks.Has(outcome.TracksTurned) {
			continue
		}
		for i, t := range ch.tracks {
			if t != ch.lead() && !ch.cfg.Has(i, e.Val.Marks) {
				t.enterAbsent(max(from, e.From), min(to, e.To))
			}
		}
	}
}

func (t *track) enterAbsent(from, to timeline.Slot) {
	t.closeRanges(from, to, outcome.Value{})
	t.clear = max(t.clear, to)
	for from < to {
		_, end := t.ledger.Hole(from, to)
		old := t.ledger.At(from)
		if old != nil {
			end = min(old.To, to)
		}
		if old != nil && old.Val.held {
			t.ch.s.free(Copy{old.Val.Value, old.Val.at})
		}
		if old == nil || !old.Val.IsAbsent() {
			t.put(from, end, absent)
		}
		from = end
	}
}

// knowsTracksOf reports whether this store's cluster file has every track that a slot has, given the
// marks decided for its lead. Without them it cannot tell when the slot is complete.
func (ch *channel) knowsTracksOf(lead outcome.Marks) bool {
	unknown := outcome.TracksTurned &^ (outcome.TrackTurned(len(ch.tracks)) - 1)
	return !lead.Has(unknown)
}

// votedAbsentBelow returns one past the highest slot in which this store has voted that the track is
// absent. To a packager that asks how far it has voted, that is a vote on the track.
func (t *track) votedAbsentBelow() timeline.Slot {
	open := t.ch.lead().open
	for i := len(open) - 1; i >= 0; i-- {
		if open[i].Val.Mine().Voted && !t.ch.cfg.Has(int(t.index), t.ch.turnedAt(open[i].From)) {
			return open[i].To
		}
	}
	return beforeAll
}
