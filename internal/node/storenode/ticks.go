package storenode

import "sync"

// ticks lets work that waits for the core to change its mind follow a tick at once, where a timer of its own would trail by half of one.
type ticks struct {
	mu   sync.Mutex
	done chan struct{} // nil while nobody waits
}

// next returns a channel that is closed after the next tick.
func (t *ticks) next() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.done == nil {
		t.done = make(chan struct{})
	}
	return t.done
}

func (t *ticks) announce() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.done != nil {
		close(t.done)
		t.done = nil
	}
}
