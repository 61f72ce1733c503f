package voterset

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Wish is what one member would have of the next voter set, by its own cluster file and clock. It binds nothing.
type Wish struct {
	End   timeline.Slot // if not 0, the channel is due to end here
	Sites [outcome.Sites]SiteWish

	Turn    LadderTurn
	TurnDue bool
}

// SiteWish is a Wish for one site's membership.
type SiteWish struct {
	Store  uint64        // that the file names
	From   timeline.Slot // where that store should take over, if it is not the member
	Joiner Member        // a store that is asking for the membership, if any
}

// Urges reports whether the wish could lead to a change.
func (w *Wish) Urges() bool {
	return w.End != 0 || w.TurnDue || w.Sites[0].Joiner.Store|w.Sites[1].Joiner.Store|w.Sites[2].Joiner.Store != 0
}

// Agree returns the successor that two members' wishes lead to, and whether it changes anything. A move
// or an end takes both their files, so a store that missed a file brings about neither. A change of tracks
// goes first, since the others could only put it off.
func (b Set) Agree(x, y *Wish) (next Set, changes bool) {
	if x.TurnDue && y.TurnDue && x.Turn.From == y.Turn.From {
		return Set{b.Number + 1, max(x.Turn.From, b.From), b.Members, b.Ladder.With(x.Turn.Ladder)}, true
	}
	if x.End != 0 && x.End == y.End {
		return Set{Number: b.Number + 1, From: max(x.End, b.From)}, true
	}
	next = b
	next.Number++
	for site, member := range b.Members {
		one, other := x.Sites[site], y.Sites[site]
		for _, joiner := range [...]Member{one.Joiner, other.Joiner} {
			switch returns := joiner.Store == member.Store; {
			case returns && next.Members[site] == member:
				next.Members[site] = joiner
			case !returns && joiner.Store != 0 && joiner.Store == one.Store && joiner.Store == other.Store:
				next.Members[site], next.From = joiner, max(next.From, min(one.From, other.From))
			}
		}
	}
	return next, next.Members != b.Members
}
