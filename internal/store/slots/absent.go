package slots

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Which tracks a slot has follows from its voter set, and is entered as marks on its lead track's
// outcome. So a store that missed a cluster file cannot see a slot differently. A track
// that the slot lacks gets an Absent entry in its ledger, which needs no vote and overrides any.

var absent = Entry{Choice: outcome.Choice{Marks: outcome.Absent}}

// MarkAbsent enters what the lead track's outcomes in [from, to) imply for the other tracks.
func (ch *Channel) MarkAbsent(from, to timeline.Slot) {
	mayLackAny := len(ch.Tracks) > ch.Cfg.OpeningTracks()
	for _, e := range ch.Lead().ledger.Within(from, to) {
		if !mayLackAny && !e.Val.Marks.Has(outcome.TracksTurned) {
			continue
		}
		for i, t := range ch.Tracks {
			if !t.IsLead() && !ch.Cfg.Has(i, e.Val.Marks) {
				t.enterAbsent(max(from, e.From), min(to, e.To))
			}
		}
	}
}

func (t *Track) enterAbsent(from, to timeline.Slot) {
	t.Close(from, to)
	t.clear = max(t.clear, to)
	for from < to {
		_, end := t.ledger.Hole(from, to)
		old := t.Decided(from)
		if old != nil {
			end = min(old.To, to)
		}
		if old != nil && old.Val.held {
			t.Channel.Free(old.Val.Copy())
		}
		if old == nil || !old.Val.IsAbsent() {
			t.put(from, end, absent)
		}
		from = end
	}
}

// knowsTracksOf reports whether this store's cluster file has every track that a slot has, given the
// marks decided for its lead. Without them it cannot tell when the slot is complete.
func (ch *Channel) knowsTracksOf(lead outcome.Marks) bool {
	unknown := outcome.TracksTurned &^ (outcome.TrackTurned(len(ch.Tracks)) - 1)
	return !lead.Has(unknown)
}

// VotedAbsentBelow returns one past the highest slot in which this store has voted that the track is
// absent. To a packager that asks how far it has voted, that is a vote on the track.
func (t *Track) VotedAbsentBelow() timeline.Slot {
	open := t.Channel.Lead().open
	for i := len(open) - 1; i >= 0; i-- {
		if open[i].Val.Mine().Voted && !t.Channel.Cfg.Has(int(t.Index), t.Channel.MembershipAt(open[i].From).Turned) {
			return open[i].To
		}
	}
	return BeforeAll
}
