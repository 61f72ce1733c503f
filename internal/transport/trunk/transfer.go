package trunk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"lockstep/internal/outcome"
)

var (
	// ErrStalled means that a trunk brought nothing while a transfer was waited for.
	ErrStalled   = errors.New("the peer has sent no bytes")
	errCancelled = errors.New("the order was cancelled")
)

// Sink takes an order's bytes. While a call blocks, the whole trunk waits.
type Sink interface {
	io.Writer
	// End follows the last bytes of a complete copy.
	End() error
}

// Transfer is an Order at the receiver. Its Sink is not called once Wait or Cancel has returned.
type Transfer struct {
	trunk    *Trunk
	number   uint32
	expected int64
	sink     Sink

	mu     sync.Mutex // around calls of the sink
	done   chan struct{}
	digest outcome.Digest
	err    error
}

// Insist says that the draft is needed now, and that its sender has offered a copy with this digest.
// If the draft is not that copy, the transfer ends with ErrNotHeld.
func (x *Transfer) Insist(digest outcome.Digest) {
	if !x.over() {
		x.trunk.send(frame{insist, x.number, digest[:]})
	}
}

// Wait returns the digest that the sender gives for the bytes. Orders queue behind one another, so it gives
// up only once the whole trunk has brought nothing for the length of silence, or when ctx ends.
func (x *Transfer) Wait(ctx context.Context, silence time.Duration) (outcome.Digest, error) {
	for t := x.trunk; !x.over(); {
		frames, pieces := t.frames.Load(), t.progress.Load()
		select {
		case <-x.done:
		case <-ctx.Done():
			x.abandon(ctx.Err())
		case <-time.After(silence):
			if inSink := pieces%2 == 1; inSink || t.progress.Load() != pieces {
				continue
			}
			stalled := fmt.Errorf("%w for %v", ErrStalled, silence)
			if x.abandon(stalled); t.frames.Load() == frames {
				t.fail(stalled) // after a partition, a new connection is quicker than TCP's next try
			}
		}
	}
	return x.digest, x.err
}

// HasBrought reports whether Wait would return that digest at once.
func (x *Transfer) HasBrought(digest outcome.Digest) bool {
	return x.over() && x.err == nil && x.digest == digest
}

// Cancel ends the transfer, if it is still under way. It waits for a call of the Sink that has begun.
func (x *Transfer) Cancel() { x.abandon(errCancelled) }

func (x *Transfer) abandon(why error) {
	if x.finish(outcome.Digest{}, why) {
		x.trunk.send(frame{kind: cancel, number: x.number})
	}
}

func (x *Transfer) over() bool {
	select {
	case <-x.done:
		return true
	default:
		return false
	}
}

// take acts on one of the sender's frames.
func (x *Transfer) take(f frame) {
	switch {
	case f.kind == piece:
		if err := x.feed(func() error { _, err := x.sink.Write(f.body); return err }); err != nil {
			x.abandon(err)
		}
	case f.kind == end && len(f.body) == len(outcome.Digest{}):
		x.finish(outcome.Digest(f.body), x.feed(x.sink.End))
	case f.kind == notHeld:
		x.finish(outcome.Digest{}, ErrNotHeld)
	default:
		x.finish(outcome.Digest{}, fmt.Errorf("the peer says %.200q", f.body))
	}
}

func (x *Transfer) feed(call func() error) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.over() {
		return nil
	}
	return call()
}

// finish reports whether this call was the one that ended the transfer.
func (x *Transfer) finish(digest outcome.Digest, err error) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.over() {
		return false
	}
	x.digest, x.err = digest, err
	close(x.done)
	t := x.trunk
	t.load.Add(-x.expected)
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.transfers, x.number)
	return true
}
