package storenode

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

// A peer's offer mostly follows the bytes that were streamed from it, so the fetch that it starts has only the media log's sync
// to wait for, if that. Such fetches need no goroutine each. They end together, and their votes share a write.

// arrival is such a fetch.
type arrival struct {
	store.Fetch
	*download
}

// arrivals is those of an incarnation, under the voter's lock.
type arrivals struct {
	waiting []arrival // in the order of their offers, which is about that of their syncs
	awaited bool      // awaitArrivals is running
}

// endArrivals ends the first ones, as far as they are synced and the turn lasts. The caller holds the voter's lock.
func (l *incarnation) endArrivals(now timeline.Instant) {
	for all := &l.arrivals; len(all.waiting) > 0 && all.waiting[0].stager.IsSettled(); {
		a := all.waiting[0]
		all.waiting[0], all.waiting = arrival{}, all.waiting[1:]
		at, err := a.stager.Commit()
		if err != nil || l.ctx.Err() != nil {
			l.fetchAside(a.Fetch, a.download) // which finds the same, and deals with it
			continue
		}
		l.core.Fetched(a.Fetch, at, now)
		if a.close(); l.mu.turnIsOver() {
			return
		}
	}
}

// watchArrivals follows each call of the core, under the lock, and sees to those that are left.
func (l *incarnation) watchArrivals() {
	if all := &l.arrivals; len(all.waiting) > 0 && !all.awaited {
		all.awaited = true
		first := all.waiting[0]
		l.node.fetches.Go(func() { l.awaitArrivals(first) })
	}
}

func (l *incarnation) awaitArrivals(first arrival) {
	_, _ = first.stager.Commit() // endArrivals gets the same answer
	l.read(func(_ *store.Store, now timeline.Instant) {
		l.arrivals.awaited = false
		l.flush(now)
	})
}
