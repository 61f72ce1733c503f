package storenode

import (
	"context"
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/base/buffers"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/transport/trunk"
)

// A trunk reads at most maxLoaded bytes ahead of its connection. A small copy counts as minLoad, which
// bounds how many are read at once.
const maxLoaded, minLoad = 8 << 20, 256 << 10

// serveTrunk sends a peer the drafts and copies that it orders.
func (n *node) serveTrunk(w http.ResponseWriter, r *http.Request) {
	memory := semaphore.NewWeighted(maxLoaded)
	open := func(o trunk.Order, more func()) trunk.Source {
		ch, known := n.lineup.Load().byID[o.Channel]
		switch {
		case !known || int(o.Track) >= len(ch.Tracks):
			return &copyReader{stop: func() {}, err: trunk.ErrNotHeld}
		case o.Digest.IsZero():
			return ch.intakes[o.Track].drafts.read(o.Slot, more)
		}
		ctx, stop := context.WithCancel(context.Background())
		c := &copyReader{digest: o.Digest, stop: stop, more: more}
		go n.lend(ctx, c, found{ref: store.Ref{Channel: ch.Channel, Track: int(o.Track), Slot: o.Slot}, want: o.Digest}, o.Priority, memory)
		return c
	}
	trunk.Serve(w, r, open, func(bytes int) { n.metrics.served.Add(float64(bytes)) })
}

// lend gives a reader its copy, verified, and takes the memory back when ctx ends.
func (n *node) lend(ctx context.Context, to *copyReader, wanted found, p priority, memory *semaphore.Weighted) {
	copies := []found{wanted}
	err := n.lookUp(copies)
	if err != nil {
		loan := n.loanOf(wanted)
		if loan != nil {
			to.set(loan, io.EOF)
			return
		}
	}
	amount := min(max(sizeOf(copies), minLoad), maxLoaded)
	var segment []byte
	if err == nil && memory.Acquire(ctx, amount) == nil {
		defer memory.Release(amount)
		segment = buffers.Get(int(sizeOf(copies)))
		defer buffers.Put(segment)
		err = n.readCopies(ctx, segment, copies, p)
	}
	n.metrics.reads[p].add(statusOf(err))
	switch statusOf(err) {
	case http.StatusOK:
		to.set(segment, io.EOF)
	case http.StatusNotFound:
		to.set(nil, trunk.ErrNotHeld)
	default:
		to.set(nil, err)
	}
	<-ctx.Done()
}

// copyReader is a trunk.Source that sends a saved copy, once that has been read.
type copyReader struct {
	digest     outcome.Digest
	stop, more func()

	mu   sync.Mutex
	rest []byte
	err  error // follows rest; nil until that is set
}

func (c *copyReader) set(segment []byte, err error) {
	c.mu.Lock()
	c.rest, c.err = segment, err
	c.mu.Unlock()
	c.more()
}

func (c *copyReader) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := copy(p, c.rest)
	if c.rest = c.rest[size:]; len(c.rest) > 0 {
		return size, nil
	}
	return size, c.err
}

func (c *copyReader) Digest() outcome.Digest { return c.digest }
func (c *copyReader) Close() error           { c.stop(); return nil }
