package voterset

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Ladder is how a voter set's tracks differ from those that the channel opened with, as sets of outcome.TrackTurned.
// Both only grow along a chain, so a track starts once and ends once.
type Ladder struct{ Started, Ended outcome.Marks }

// With returns the ladder once another's tracks have started and ended too.
func (l Ladder) With(other Ladder) Ladder {
	return Ladder{l.Started | other.Started, l.Ended | other.Ended}
}

// Marks returns what the ladder adds to the lead track's outcomes. A track that has come and gone is as at the opening.
func (l Ladder) Marks() outcome.Marks { return l.Started ^ l.Ended }

// LadderTurn is the first change of tracks that a cluster file plans and a voter set lacks.
type LadderTurn struct {
	Edition uint64        // of that file
	From    timeline.Slot // 0 if there is none
	Ladder  Ladder
}

// Outranks reports whether t is to be followed in place of another. A file that one store follows is in force,
// so the newer goes first, and a store that missed it holds nothing up.
func (t LadderTurn) Outranks(other LadderTurn) bool {
	if t.Edition != other.Edition {
		return t.Edition > other.Edition
	}
	return t.From != 0 && (other.From == 0 || t.From < other.From)
}

// FitTurn is Fit for a successor with the same members. They keep their offers and promises, and any vote
// that rests on those is still good. So it need only start above the two members' votes.
func (r *Record) FitTurn(next Set, peer Record) Set {
	next.From = max(next.From, r.Seal, peer.Seal)
	return next
}
