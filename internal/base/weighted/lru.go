// Package weighted is a cache that is bounded by the total weight of its entries, such as bytes.
package weighted

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// LRU drops its least recently used entries to stay within a budget. It is safe for concurrent use.
type LRU[K comparable, V any] struct {
	mu           sync.Mutex
	entries      *simplelru.LRU[K, entry[V]]
	used, budget int64
}

type entry[V any] struct {
	value  V
	weight int64
}

// New returns an empty cache. dropped, if set, is called under its lock for each value that leaves.
func New[K comparable, V any](budget int64, dropped func(V)) *LRU[K, V] {
	c := &LRU[K, V]{budget: budget}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, e entry[V]) { // fails only for a size below 1
		c.used -= e.weight
		if dropped != nil {
			dropped(e.value)
		}
	})
	return c
}

// Get returns key's value and marks it as used.
func (c *LRU[K, V]) Get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	return e.value, ok
}

// Put adds or replaces key's value. One that outweighs the whole budget leaves at once, and alone.
func (c *LRU[K, V]) Put(key K, value V, weight int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
	c.entries.Add(key, entry[V]{value, weight})
	if c.used += weight; weight > c.budget {
		c.entries.Remove(key)
	}
	c.shrink()
}

// Resize changes the budget.
func (c *LRU[K, V]) Resize(budget int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget = budget
	c.shrink()
}

// Used returns the weight of all entries.
func (c *LRU[K, V]) Used() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

func (c *LRU[K, V]) shrink() {
	for c.used > max(c.budget, 0) {
		c.entries.RemoveOldest()
	}
}
