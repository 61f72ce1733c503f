package web

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

const (
	// sweepEvery is how often a server looks for viewers to cut off.
	sweepEvery = 250 * time.Millisecond

	// slowResponse is how long a response may take before it can be cut off to free memory.
	slowResponse = time.Second
)

var tooBusy = Text(http.StatusServiceUnavailable, "live viewers come first, and this packager is busy; try again")

// backlog weighs the responses that are part-way sent. A slow viewer keeps its body in memory after
// the cache has dropped it; those who are sent the same body share it, whichever loop serves them.
//
// Over the limit, slow viewers are cut off. That takes a second, in which more bodies arrive, so at
// half as much again no further Low body is begun.
type backlog struct {
	limit int

	mu      sync.Mutex
	readers map[*byte]int // by a body's first byte
	bytes   int
}

// transfer is a response in the backlog.
type transfer struct {
	whole  []byte // the Response's Body
	copied int    // bytes that are kept for this viewer alone
	began  time.Duration
	low    bool
}

func newBacklog(limit int) *backlog { return &backlog{limit: limit, readers: map[*byte]int{}} }

func (b *backlog) add(t *transfer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes += t.copied; len(t.whole) == 0 {
		return
	}
	if b.readers[&t.whole[0]]++; b.readers[&t.whole[0]] == 1 {
		b.bytes += cap(t.whole)
	}
}

func (b *backlog) remove(t *transfer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes -= t.copied; len(t.whole) == 0 {
		return
	}
	if b.readers[&t.whole[0]]--; b.readers[&t.whole[0]] == 0 {
		delete(b.readers, &t.whole[0])
		b.bytes -= cap(t.whole)
	}
}

// recount changes how many bytes a transfer keeps for its viewer alone.
func (b *backlog) recount(t *transfer, copied int) {
	if copied == t.copied {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytes += copied - t.copied
	t.copied = copied
}

// excess returns by how many bytes the backlog is over its limit.
func (b *backlog) excess() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes - b.limit
}

// admit returns a response, or a refusal if there is no room for it.
func (b *backlog) admit(r *Response) *Response {
	if !r.Low || len(r.Body) == 0 {
		return r
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes-b.limit > b.limit/2 && b.readers[&r.Body[0]] == 0 {
		return &tooBusy
	}
	return r
}

// cutOrder puts first the transfers to cut off first: rewinds before live ones, and the oldest of each.
func cutOrder(a, b *transfer) int {
	switch {
	case a.low == b.low:
		return cmp.Compare(a.began, b.began)
	case a.low:
		return -1
	}
	return 1
}
