package voterset

import (
	"math"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// No earlier voter set can decide a channel's first, so the entry of the control log that creates the channel names it.

// BeforeAll is below every slot. A first voter set begins there.
const BeforeAll timeline.Slot = -1

// numbersPerEdition keeps the voter sets of two creations apart, for as many reconfigurations as a chain can hold.
const numbersPerEdition = maxVoterSets

// First returns the voter set with which an edition of the plan created a channel. A channel can be deleted before it starts,
// and created again just as it was. Its new first voter set then has a higher number than any from before, and replaces them all.
func First(edition uint64, stores [outcome.Sites]uint64) Set {
	first := Set{Number: edition * numbersPerEdition, From: BeforeAll}
	for site, store := range stores {
		first.Members[site].Store = store
	}
	return first
}

// Edition returns that of the First from which the voter set descends.
func (b Set) Edition() uint64 { return b.Number / numbersPerEdition }

// IsSuccessor reports whether the voter set with that number was decided by an earlier one, and is no First.
func IsSuccessor(number uint64) bool { return number%numbersPerEdition != 0 }

// With returns the chain with a newer voter set at its end.
func (c Chain) With(b Set) Chain {
	if b.Number%numbersPerEdition == 0 && b.From == BeforeAll {
		return Chain{b}
	}
	return append(c, b)
}

// Memory is the edition of the plan from which a store remembers every channel that was created. If its disk lacks such
// a channel, it has never voted on it, and may take its place in the first voter set. On any other, its peers must admit it.
// A new disk's is 0. It must be durable.
type Memory uint64

// Lost is the Memory of a store that has lost state, until it has learned how far the plan had come by then.
const Lost Memory = math.MaxUint64

// Covers reports whether the store would remember having voted on a channel that an edition created.
func (m Memory) Covers(edition uint64) bool { return Memory(edition) >= m }

// Forgetting returns the Memory once the store has dropped a channel that an edition created.
func (m Memory) Forgetting(edition uint64) Memory { return max(m, After(edition)) }

// After returns the Memory of a store that may have forgotten any channel up to an edition.
func After(edition uint64) Memory { return Memory(edition + 1) }
