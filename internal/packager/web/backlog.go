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

	mu        sync.Mutex
	all, live weight // live leaves out the Low transfers
}

// weight is the memory that some transfers keep alive.
type weight struct {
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

func newBacklog(limit int) *backlog {
	return &backlog{limit: limit, all: weight{readers: map[*byte]int{}}, live: weight{readers: map[*byte]int{}}}
}

func (w *weight) add(t *transfer) {
	if w.bytes += t.copied; len(t.whole) == 0 {
		return
	}
	if w.readers[&t.whole[0]]++; w.readers[&t.whole[0]] == 1 {
		w.bytes += cap(t.whole)
	}
}

func (w *weight) remove(t *transfer) {
	if w.bytes -= t.copied; len(t.whole) == 0 {
		return
	}
	if w.readers[&t.whole[0]]--; w.readers[&t.whole[0]] == 0 {
		delete(w.readers, &t.whole[0])
		w.bytes -= cap(t.whole)
	}
}

// reweigh changes each weight in which a transfer counts.
func (b *backlog) reweigh(t *transfer, change func(*weight, *transfer)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if change(&b.all, t); !t.low {
		change(&b.live, t)
	}
}

func (b *backlog) add(t *transfer)    { b.reweigh(t, (*weight).add) }
func (b *backlog) remove(t *transfer) { b.reweigh(t, (*weight).remove) }

// recount changes how many bytes a transfer keeps for its viewer alone.
func (b *backlog) recount(t *transfer, copied int) {
	if copied != t.copied {
		b.reweigh(t, func(w *weight, t *transfer) { w.bytes += copied - t.copied })
		t.copied = copied
	}
}

// excess returns by how many bytes the backlog is over its limit, as a reason to cut off a Low transfer or a live one.
// Low transfers never count against a live one, though they may be too young to cut off, or be another loop's.
func (b *backlog) excess(low bool) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if low {
		return b.all.bytes - b.limit
	}
	return b.live.bytes - b.limit
}

// admit returns a response, or a refusal if there is no room for it.
func (b *backlog) admit(r *Response) *Response {
	if !r.Low || len(r.Body) == 0 {
		return r
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.all.bytes-b.limit > b.limit/2 && b.all.readers[&r.Body[0]] == 0 {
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
