package storenode

import (
	"slices"
	"sync"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

// reserves is the complete uploads that are in memory only, until the core knows whether it needs them.
type reserves struct {
	mu      sync.Mutex
	waiting []reserve
}

type reserve struct {
	*upload
	checksum outcome.Checksum
	done     func(store.Location, error)
}

func (r reserve) settle(need store.Need) {
	if need == store.Superseded {
		r.done(store.Location{}, nil)
	} else {
		r.makeDigest()
		r.done(r.commit())
	}
}

func (all *reserves) add(r reserve) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.waiting = append(all.waiting, r)
}

// settleReserves follows each tick. An upload that is still waiting when the store stops loses its connection.
func (n *node) settleReserves() {
	all := &n.reserves
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.waiting) == 0 {
		return
	}
	n.voter.current().read(func(core *store.Store, now timeline.Instant) {
		all.waiting = slices.DeleteFunc(all.waiting, func(r reserve) bool {
			need := core.NeedOf(r.ref, r.checksum, now)
			if need != store.NotYet {
				n.fetches.Go(func() { r.settle(need) })
			}
			return need != store.NotYet
		})
	})
}
