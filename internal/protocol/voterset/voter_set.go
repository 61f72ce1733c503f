// Package voterset decides which three stores vote on a channel's slots.
//
// A channel's history is a chain of voter sets. Each voter set decides its one successor, by Paxos among its
// members, and seals its own slots in doing so. A move, the return of a store that lost its votes, a change
// of tracks and the channel's end are all that one decision. What is decided never changes, so anyone may pass it on.
//
// The package is a pure state machine, which test/model searches.
package voterset

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Member is one incarnation of a store. A store draws a new Token whenever it loses votes, so it is never
// taken for the member that cast them. The members of a first voter set have the Token 0.
type Member struct {
	Store uint64 // by config.NameID
	Token uint64
}

// Set is the members that vote from a slot until the next voter set's From. One with none ends the channel.
type Set struct {
	Number  uint64 // one more than its predecessor's; see First
	From    timeline.Slot
	Members [outcome.Sites]Member
	Ladder  Ladder
}

// IsEnd reports whether the channel ends at From.
func (b Set) IsEnd() bool { return b.Members == [outcome.Sites]Member{} }

// Chain is the voter sets that a store knows to be decided, oldest first. It may leave out those whose
// slots are all below the store's low watermark.
type Chain []Set

// Last returns the newest voter set.
func (c Chain) Last() Set { return c[len(c)-1] }

// After returns the voter sets that are newer than b.
func (c Chain) After(b Set) Chain {
	if i := slices.IndexFunc(c, func(later Set) bool { return later.Number > b.Number }); i >= 0 {
		return c[i:]
	}
	return nil
}

// Above leaves out the voter sets that were succeeded by slot n. It keeps the one before an end.
func (c Chain) Above(n timeline.Slot) Chain {
	for len(c) > 1 && c[1].From <= n && !c[1].IsEnd() {
		c = c[1:]
	}
	return c
}
