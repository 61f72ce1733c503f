package storenode

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/timeline"
)

// maxStalls bounds the prefetches for stalled uploads, and so the cost of an encoder's hiccup.
const maxStalls = 48

// prefetch reads a peer's draft as it grows, and makes it durable here in case the core asks for it.
type prefetch struct {
	store.Ref
	from    string
	stalled bool          // a stalled upload began it
	delay   time.Duration // of that upload, before the stall
	claimed bool          // under the lookout's lock

	cancel   context.CancelFunc
	received tally
	ready    chan *download // passes a committed download on, or is closed
}

// tally counts the bytes that are written to it.
type tally struct{ atomic.Int64 }

func (t *tally) Write(p []byte) (int, error) {
	t.Add(int64(len(p)))
	return len(p), nil
}

// start reports false if there is no room, or the life is over.
func (p *prefetch) start(l *life) (started bool) {
	_ = l.do(func(*store.Store, timeline.Instant) error {
		if p.stalled && !l.node.stalls.TryAcquire(1) {
			return nil
		}
		var ctx context.Context
		ctx, p.cancel = context.WithTimeout(l.ctx, draftTime(p.Channel))
		p.ready, started = make(chan *download), true
		l.node.fetches.Go(func() { p.run(ctx, l) })
		return nil
	})
	return started
}

func (p *prefetch) run(ctx context.Context, l *life) {
	defer close(p.ready)
	defer p.cancel()
	d, err := l.node.newDownload(pieceSize(segmentSize(p.Channel, p.Track)))
	if err == nil {
		err = p.read(ctx, l.node, d)
	}
	if p.stalled {
		l.node.stalls.Release(1)
	}
	if err != nil {
		d.close()
		return
	}
	if p.stalled {
		l.tell(func(core *store.Store, now timeline.Instant) { core.Prefetched(p.Ref, p.from, d.hasher.Value(), now) })
	}
	select {
	case p.ready <- d:
	case <-ctx.Done():
		d.close()
	}
}

// read takes the copy's start from this site's own upload, if the peer's begins alike.
func (p *prefetch) read(ctx context.Context, n *node, d *download) error {
	var start bytes.Buffer
	if in := n.lineup.Load().intakeOf(p.Ref); in != nil {
		own := in.drafts.sofar(p.Slot)
		start.Grow(int(own.size))
		_ = own.writeTo(&start, 0, own.size) // any part of it will do
	}
	client, leave := n.clientFor(p.from, p.stalled)
	defer leave(false) // the peer's upload may fail as well, on a line that works
	have := outcome.Of(start.Bytes())
	response, err := n.ask(ctx, client, p.from, slotPath("drafts", p.Ref, fmt.Sprintf("have=%d&digest=%s", have.Size, have.Digest)), live)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.Header.Get(skippedHeader) != strconv.Itoa(start.Len()) {
		start.Reset()
	}
	if _, err := start.WriteTo(d); err != nil {
		return err
	}
	if err := d.receive(io.TeeReader(io.LimitReader(response.Body, copyLimit(p.Channel, p.Track)), &p.received)); err != nil {
		return err
	}
	return d.commit()
}

// await returns the copy that f asks for, or nil if this prefetch will not bring it.
func (p *prefetch) await(f store.Fetch) *download {
	defer p.cancel()
	if f.From != p.from {
		return nil
	}
	for before := int64(-1); p.received.Load() > before; {
		before = p.received.Load()
		select {
		case d := <-p.ready:
			if d == nil || d.hasher.Value() == f.Value {
				return d
			}
			d.close()
			return nil
		case <-time.After(liveSilence / 2):
		}
	}
	return nil
}
