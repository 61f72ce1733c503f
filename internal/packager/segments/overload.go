package segments

import (
	"context"
	"math"
	"slices"
	"time"
)

// Stores that are overloaded answer slowly. To take that for a fault, and ask the next as well, would double their work just
// when they have too much. So while no store that voted for a segment has time to spare, a read waits its turn at the first.
const (
	// overloadedHedgeAfter then takes the place of hedgeAfter and slowAfter, and overloadedSpacing that of bundleSpacing.
	overloadedHedgeAfter, overloadedSpacing = 2 * time.Second, 100 * time.Millisecond
	// To give a read up closes its connection, and the next one's handshake costs a store as much as maxLingering bytes.
	// So a smaller read that has lost its race is still waited for, for lingerFor.
	maxLingering, lingerFor = 512 << 10, 3 * time.Second
)

func areOverloaded(holders []Holder) bool {
	return slices.ContainsFunc(holders, func(h Holder) bool { return h.Overloaded })
}

// furtherBehind is by how much a store must trail another holder for low-priority reads to go there, though that is farther away.
// It is more than a slot's burst makes a store wait, and leaves it time to catch up before its slots are late.
const furtherBehind = 150 * time.Millisecond

// promptFirst moves to the end the stores that are furtherBehind than the best of them.
func promptFirst(stores []Holder) []Holder {
	least := time.Duration(math.MaxInt64)
	for _, store := range stores {
		least = min(least, store.Behind)
	}
	prompt, behind := partition(stores, func(store Holder) bool { return store.Behind-least < furtherBehind })
	return append(prompt, behind...)
}

// outlast returns a context that ends lingerFor after ctx, or at stop.
func outlast(ctx context.Context) (_ context.Context, stop func()) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	unwatch := context.AfterFunc(ctx, func() { time.AfterFunc(lingerFor, cancel) })
	return longer, func() {
		unwatch()
		cancel()
	}
}

// overloadedReads is how many rewinds, and how many of the archive's reads, go on at once while the
// packager is short of processors. Live reads have the rest.
const overloadedReads = 2

// overloadedWait is how long a rewind may wait for one of those turns.
const overloadedWait = 2 * time.Second

// overloadedTurns is one class's small share.
type overloadedTurns chan struct{}

func (t overloadedTurns) release() { <-t }

// await takes a turn, unless ctx ends first.
func (t overloadedTurns) await(ctx context.Context) bool {
	select {
	case t <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
