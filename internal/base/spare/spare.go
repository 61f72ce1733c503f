// Package spare reuses large buffers of which few are needed at a time.
//
// A sync.Pool keeps a set for each processor and drops it at collections. On a machine with many
// processors, a process with one buffer in use then makes, clears and faults in dozens of them.
package spare

import "sync"

// kept is how many of a Pool's items are never given to the collector.
const kept = 4

// Pool gives out the item that was put back last, whose memory is likely to be cached.
// It is safe for concurrent use.
type Pool[T any] struct {
	mu    sync.Mutex
	first []*T
	more  sync.Pool
}

// New returns a Pool that calls create when it has nothing to spare.
func New[T any](create func() *T) *Pool[T] {
	return &Pool[T]{more: sync.Pool{New: func() any { return create() }}}
}

// Get returns an item in the state in which it was put back.
func (p *Pool[T]) Get() *T {
	p.mu.Lock()
	if last := len(p.first) - 1; last >= 0 {
		defer p.mu.Unlock()
		item := p.first[last]
		p.first[last], p.first = nil, p.first[:last]
		return item
	}
	p.mu.Unlock()
	return p.more.Get().(*T)
}

// Put ends the use of an item.
func (p *Pool[T]) Put(item *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.first) < kept {
		p.first = append(p.first, item)
	} else {
		p.more.Put(item)
	}
}
