// Package bench decides which three stores vote on a channel's slots.
//
// A channel's history is a chain of benches. Each bench decides its one successor, by Paxos among its
// members, and seals its own slots in doing so. A move, the return of a store that lost its votes, a change
// of tracks and the channel's end are all that one decision. What is decided never changes, so anyone may pass it on.
//
// The package is a pure state machine, which test/model searches.
package bench

import (
	"slices"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/timeline"
)

// Member is one life of a store. A store draws a new Token whenever it loses votes, so it is never
// taken for the member that cast them. The members of a first bench have the Token 0.
type Member struct {
	Store uint64 // by config.NameID
	Token uint64
}

// Bench is the members that vote from a slot until the next bench's From. One with none ends the channel.
type Bench struct {
	Number  uint64 // from 0
	From    timeline.Slot
	Members [outcome.Sites]Member
	Ladder  Ladder
}

// IsEnd reports whether the channel ends at From.
func (b Bench) IsEnd() bool { return b.Members == [outcome.Sites]Member{} }

// Chain is the benches that a store knows to be decided, oldest first. It may leave out those whose
// slots are all below the store's floor.
type Chain []Bench

// Last returns the newest bench.
func (c Chain) Last() Bench { return c[len(c)-1] }

// After returns the benches that are newer than b.
func (c Chain) After(b Bench) Chain {
	if i := slices.IndexFunc(c, func(later Bench) bool { return later.Number > b.Number }); i >= 0 {
		return c[i:]
	}
	return nil
}

// Above leaves out the benches that were succeeded by slot n. It keeps the one before an end.
func (c Chain) Above(n timeline.Slot) Chain {
	for len(c) > 1 && c[1].From <= n && !c[1].IsEnd() {
		c = c[1:]
	}
	return c
}
