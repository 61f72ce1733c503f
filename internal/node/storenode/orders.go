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
	"lockstep/internal/transport/pki"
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
		known = known && int(o.Track) < len(ch.Tracks)
		switch {
		case o.Digest.IsZero() && known:
			return ch.intakes[o.Track].drafts.read(o.Slot, more)
		case o.Digest.IsZero():
			return &copyReader{stop: func() {}, err: trunk.ErrNotHeld}
		}
		ctx, stop := context.WithCancel(context.Background())
		c := &copyReader{digest: o.Digest, stop: stop, more: more}
		if known {
			go n.lend(ctx, c, found{ref: store.Ref{Channel: ch.Channel, Track: int(o.Track), Slot: o.Slot}, want: o.Digest}, o.Priority, memory)
		} else {
			go n.lendLate(ctx, c, o, memory)
		}
		return c
	}
	name := pki.Peer(r).Name
	to := func() trunk.Peer { return n.lineup.Load().peers[name] }
	trunk.Serve(w, r, &n.links, to, open, func(bytes int) { n.metrics.served.Add(float64(bytes)) })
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
	n.load(ctx, to, sizeOf(copies), err, p, memory, func(segment []byte) error { return n.readCopies(ctx, segment, copies, p) })
}

// lendLate is lend for a channel that has left the plan, of which a store can have only late copies to give.
func (n *node) lendLate(ctx context.Context, to *copyReader, o trunk.Order, memory *semaphore.Weighted) {
	l := n.voter.current()
	media, err := l.findLate(o.Channel, o.Track, o.Slot, o.Digest)
	n.load(ctx, to, int64(media.Size), err, o.Priority, memory, func(segment []byte) error { return l.readLate(ctx, segment, media) })
}

// load reads a copy of that size for a reader, unless the search for it has ended in err.
func (n *node) load(ctx context.Context, to *copyReader, size int64, err error, p priority, memory *semaphore.Weighted, read func([]byte) error) {
	amount := min(max(size, minLoad), maxLoaded)
	var segment []byte
	if err == nil && memory.Acquire(ctx, amount) == nil {
		defer memory.Release(amount)
		segment = buffers.Get(int(size))
		defer buffers.Put(segment)
		err = read(segment)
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
