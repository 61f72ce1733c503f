package segments

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lockstep/internal/protocol/wire"
)

// All channels end their slots together, and a request costs both ends more than a small segment's bytes
// do. So the small live segments that are wanted from one store at about the same time share a request.
//
// A bundle that one store fails goes on to the next: a request and a connection for each segment would add to the work of
// stores that are late already. But it is only a short cut. Whatever no bundle brings is fetched alone, with hedges and relays.
const (
	maxBundled = wire.MaxRunBytes / wire.MaxRun
	// bundleSpacing is the least time between two bundles to a store. The first after a lull does not wait.
	bundleSpacing = 10 * time.Millisecond
)

// bundleKey keeps apart what a store is sure to have, since a run is answered whole or not at all.
type bundleKey struct {
	store string
	voted bool
}

type bundle struct {
	// These are under the lock of the bundles, and fixed once it has left.
	wanted []Decided
	leaves time.Time
	left   bool

	done   chan struct{}
	bodies [][]byte
	err    error

	waiting sync.WaitGroup // if it fails, those in it that have neither joined another nor gone alone
}

// goOn says that one of those has done either. A nil bundle has none.
func (b *bundle) goOn() {
	if b != nil {
		b.waiting.Done()
	}
}

// bundles is the newest bundle of each key.
type bundles struct {
	mu     sync.Mutex
	newest map[bundleKey]*bundle
}

var errAlone = errors.New("nothing shares its request")

// fetchBundled returns a few small live segments that have the same voters, or else the order in which to ask their holders for each alone.
func (s *Cache) fetchBundled(ctx context.Context, wanted []Decided, holders []Holder) (bodies [][]byte, rest []Holder) {
	var failed *bundle // the last that it was in, until it has gone on from there
	defer func() { failed.goOn() }()
	for i, store := range holders {
		if s.suspects.Has(route{store, store.Name}.suspicion(false)) {
			continue
		}
		key := bundleKey{store.Name, wanted[0].Choice.Holders.Has(store.Site)}
		b, place := s.bundles.join(key, wanted, store.bundleSpacing())
		failed.goOn()
		before := failed
		failed = nil
		if place == 0 {
			if before != nil {
				before.waiting.Wait() // most of those that failed with it are on their way here
			}
			time.Sleep(time.Until(b.leaves))
			s.bundles.close(b)
			b.bodies, b.err = s.bring(ctx, store, b.wanted)
			close(b.done)
		}
		<-b.done
		if b.err == nil {
			for _, body := range b.bodies[place:][:len(wanted)] {
				bodies = append(bodies, bytes.Clone(body)) // so that a cached segment keeps no other alive
			}
			return bodies, nil
		}
		failed = b
		if errors.Is(b.err, errAlone) || key.voted && errors.Is(b.err, ErrNotHeld) || ctx.Err() != nil {
			return nil, slices.Concat(holders[i:], holders[:i])
		}
	}
	return nil, holders
}

func (h Holder) bundleSpacing() time.Duration {
	if h.Overloaded {
		return overloadedSpacing
	}
	return bundleSpacing
}

// join returns some segments' bundle and their place in that. The first is to send it.
func (all *bundles) join(key bundleKey, wanted []Decided, spacing time.Duration) (b *bundle, place int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if b = all.newest[key]; b == nil || b.left || len(b.wanted)+len(wanted) > wire.MaxRun {
		leaves := time.Now()
		if b != nil && b.left && leaves.Sub(b.leaves) < spacing {
			leaves = b.leaves.Add(spacing)
		} else if b != nil && !b.left {
			leaves = b.leaves // with the one that is full
		}
		b = &bundle{leaves: leaves, done: make(chan struct{})}
		all.newest[key] = b
	}
	b.wanted = append(b.wanted, wanted...)
	b.waiting.Add(1)
	return b, len(b.wanted) - len(wanted)
}

func (all *bundles) close(b *bundle) {
	all.mu.Lock()
	defer all.mu.Unlock()
	b.left = true
}

// bring asks one store for a bundle, and gives up when a single read would ask the next.
func (s *Cache) bring(ctx context.Context, store Holder, wanted []Decided) ([][]byte, error) {
	if len(wanted) == 1 {
		return nil, errAlone
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := s.raceFor(wanted, terms{priority: wire.Live, doubt: cancel})
	bodies, err := r.run(ctx, nil, []Holder{store})
	if len(r.lacking) > 0 {
		return nil, ErrNotHeld
	}
	if err != nil {
		s.suspects.Add(route{store, store.Name}.suspicion(false))
	}
	return bodies, err
}
