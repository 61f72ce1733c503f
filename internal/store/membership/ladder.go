package membership

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A slot has the tracks of the voter set that decides it. The plan only proposes a change, which the last
// voter set decides as its successor. So a track's first and last slot are each one decision, and final.
//
// A store that knows of a change votes on nothing from there until it is decided. So it comes in the slot that
// the plan names, unless two sites had voted beyond that without the plan. It then comes just after their votes.

// ladderTurns is the next change of tracks for the last voter set.
type ladderTurns struct{ planned, heard voterset.LadderTurn }

// plannedTurn returns the first change of tracks in this store's plan that the last voter set lacks.
func (ch *Channel) plannedTurn() voterset.LadderTurn {
	turn, has := voterset.LadderTurn{Edition: ch.Cluster.Edition}, ch.voterSets.Last().Ladder
	for _, change := range ch.Cfg.Changes {
		if ladder := ladderAt(ch.Cfg, change.From); has.With(ladder) != has {
			turn.From, turn.Ladder = change.From, ladder
			break
		}
	}
	return turn
}

func ladderAt(cfg *config.Channel, n timeline.Slot) (ladder voterset.Ladder) {
	for track := range cfg.Tracks {
		from, to := cfg.Span(track)
		ladder.Started |= outcome.TrackTurned(track).If(track >= cfg.OpeningTracks() && from <= n)
		ladder.Ended |= outcome.TrackTurned(track).If(to <= n)
	}
	return ladder
}

// nextTurn returns the change that the newest plan known here plans.
func (ch *Channel) nextTurn() voterset.LadderTurn {
	if ch.ladder.heard.Outranks(ch.ladder.planned) {
		return ch.ladder.heard
	}
	return ch.ladder.planned
}

// turnFrom returns the slot from which the store waits for a change of tracks, or config.Forever.
func (ch *Channel) turnFrom() timeline.Slot {
	if from := ch.nextTurn().From; from != 0 && from < ch.Cfg.End && ch.ending.decided == 0 {
		return max(from, ch.voterSets.Last().From)
	}
	return config.Forever
}

// turnDue reports whether no plan can put the change off any more, or media has got there.
func (ch *Channel) turnDue() bool {
	from := ch.turnFrom()
	if from == config.Forever {
		return false
	}
	reached := ch.Lead().Horizon()
	if reached == ch.Horizon() { // by the clock alone, which for long segments lies beyond the notice
		reached = min(reached, ch.Lead().MediaEnd(ch.SlotAt(ch.Now()+policy.LadderLead)))
	}
	return from <= max(ch.SlotAt(ch.Now()+policy.MoveLead), reached, ch.voterSets.Last().From)
}

// hearTurn takes a peer's word on the next change, and reports whether that peer has missed a plan.
func (ch *Channel) hearTurn(theirs voterset.LadderTurn) (outdated bool) {
	mine := ch.nextTurn()
	if theirs.Outranks(mine) {
		if ch.ladder.heard = theirs; theirs.From != mine.From {
			ch.Reconsider()
		}
	}
	return mine.Outranks(theirs) && mine.From != theirs.From
}

// lostTurns reports whether an outcome has other tracks than its voter set, as when every disk has been lost.
func (ch *Channel) lostTurns() bool {
	return slices.ContainsFunc(ch.Lead().Ledger(), func(e span.Span[slots.Entry]) bool {
		return e.Val.Marks&outcome.TracksTurned != ch.TurnedAt(e.From)
	})
}

// TurnedAt returns the marks that say which tracks slot n has.
func (ch *Channel) TurnedAt(n timeline.Slot) outcome.Marks { return ch.MembershipAt(n).Turned }
