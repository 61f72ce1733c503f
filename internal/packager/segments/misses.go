package segments

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lockstep/internal/protocol/wire"
)

// A store that did not vote for a segment has it all the same if the channel's encoders match, and then the nearest
// is the best to ask. If they differ it never has. No outcome says which is so, but the store's last answer does.

// missLasts is how long a store is taken to lack what it did not vote for. It is many spans, since recording asks once in each.
const missLasts = 30 * time.Minute

// miss keeps the priorities apart: a site whose input is late lacks live segments, and has them when they are recorded.
type miss struct {
	store, channel string
	low            bool
}

// misses has when each was last met. It is safe for concurrent use.
type misses struct{ metAt *lru.Cache[miss, time.Time] }

func newMisses() misses {
	metAt, _ := lru.New[miss, time.Time](1 << 16) // fails only for a size below 1
	return misses{metAt}
}

// note takes a store's word that it lacks one of the segments, at least.
func (m misses) note(store Holder, asked []Decided, priority wire.Priority) {
	for _, d := range asked {
		if !d.Choice.Holders.Has(store.Site) {
			m.metAt.Add(miss{store.Name, d.Channel.Name, priority != wire.Live}, time.Now())
		}
	}
}

// holdersOf returns the stores to ask for a segment, best first. None is left out, and one that is in reach stays ahead of those
// that are not, since it can relay their copies.
func (s *Cache) holdersOf(d Decided, priority wire.Priority) []Holder {
	all := s.sources.Holders(d.Ref, d.Choice)
	likely, unlikely := partition(all, func(store Holder) bool { return !store.Unheard && !s.misses.expects(store, d, priority) })
	if priority != wire.Live {
		likely = promptFirst(likely)
	}
	return append(likely, unlikely...)
}

// partition keeps the order on both sides.
func partition(all []Holder, isFirst func(Holder) bool) (first, second []Holder) {
	first = make([]Holder, 0, len(all))
	for _, store := range all {
		if isFirst(store) {
			first = append(first, store)
		} else {
			second = append(second, store)
		}
	}
	return first, second
}

func (m misses) expects(store Holder, d Decided, priority wire.Priority) bool {
	if d.Choice.Holders.Has(store.Site) {
		return false
	}
	at, met := m.metAt.Peek(miss{store.Name, d.Channel.Name, priority != wire.Live})
	return met && time.Since(at) < missLasts
}
