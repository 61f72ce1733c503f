package web

import "sync"

// backlog weighs the responses that are part-way sent. A slow viewer keeps its body in memory after
// the cache has dropped it; those who are sent the same body share it, whichever loop serves them.
type backlog struct {
	limit int

	mu      sync.Mutex
	readers map[*byte]int // by a body's first byte
	bytes   int
}

func (b *backlog) add(u *unsent) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes += u.copied; len(u.whole) == 0 {
		return
	}
	if b.readers[&u.whole[0]]++; b.readers[&u.whole[0]] == 1 {
		b.bytes += len(u.whole)
	}
}

func (b *backlog) remove(u *unsent) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes -= u.copied; len(u.whole) == 0 {
		return
	}
	if b.readers[&u.whole[0]]--; b.readers[&u.whole[0]] == 0 {
		delete(b.readers, &u.whole[0])
		b.bytes -= len(u.whole)
	}
}

func (b *backlog) over() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes > b.limit
}
