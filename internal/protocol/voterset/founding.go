package voterset

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// No earlier voter set can decide a channel's first, and stores learn of the channel from different files.
// So the first voter set is not chosen as a whole. Each site has one first membership, which one store takes at most,
// and the first voter set is whoever has taken them.
//
// The membership starts with the store that would have had the channel when it was added, and is handed on along
// the site's Line. A store that has it either sits or hands it on, once and for good.

// Turn is a store, and the slot from which the cluster file would give it a channel.
type Turn struct {
	Store uint64
	From  timeline.Slot
}

// Line is a site's turns up to a channel's first slot, oldest first. Files may differ on turns that are
// still to come, but never on those that have begun.
type Line []Turn

func (l Line) lastTurn(store uint64) int {
	for i, turn := range slices.Backward(l) {
		if turn.Store == store {
			return i
		}
	}
	return -1
}

// Starts reports whether a store needs nobody to hand it the membership: it is the first in line, or its turn is
// among those that it knows to have begun before the channel was added.
func (l Line) Starts(store uint64, begun []timeline.Slot) bool {
	i := l.lastTurn(store)
	return i == 0 || i > 0 && slices.Contains(begun, l[i].From)
}

// Heir returns who should have the membership after a store that has it now. That is the store itself if it should sit.
func (l Line) Heir(store uint64) uint64 {
	if i := l.lastTurn(store); i >= 0 && i+1 < len(l) {
		return l[i+1].Store
	}
	return store
}

// Founders are the stores that are known to have taken each site's first membership, or 0. They are facts, so
// anyone may pass them on.
type Founders [outcome.Sites]uint64

// Adds reports whether f has a founder that other lacks.
func (f Founders) Adds(other Founders) bool {
	for site := range f {
		if f[site] != 0 && other[site] == 0 {
			return true
		}
	}
	return false
}
