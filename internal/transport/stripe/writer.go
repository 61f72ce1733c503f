package stripe

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"lockstep/internal/base/buffers"
)

// Writer is the sending end of a striped stream. One goroutine writes to it, and then closes it.
type Writer struct {
	first  *Answer
	rate   func() int64
	number uint64
	ctx    context.Context
	fail   context.CancelCauseFunc

	chunks      chan []byte // encoded; each goes to whichever connection has room
	invitations chan []byte // has room for all, since each adds a connection
	firstIsDone chan struct{}

	written     uint64 // chunks
	connections int    // the first, and those that were invited
}

// Stripe makes a striped stream of the answer's next bytes, which needs rate bytes a second. The receiver must know to call
// Join at this point. Nothing else may write to the answer until Close has returned.
func (a *Answer) Stripe(rate func() int64) *Writer {
	w := &Writer{
		first: a, rate: rate, number: max(rand.Uint64(), 1), connections: 1,
		chunks: make(chan []byte), invitations: make(chan []byte, maxConnections), firstIsDone: make(chan struct{}),
	}
	w.ctx, w.fail = context.WithCancelCause(context.Background())
	a.sender.streams.Store(w.number, w)
	go func() {
		defer close(w.firstIsDone)
		w.carry(w.ctx, a, w.invitations)
	}()
	return w
}

// carry sends chunks on one connection until there are no more. Its failure is the stream's, since no chunk is sent twice.
func (w *Writer) carry(ctx context.Context, a *Answer, invitations <-chan []byte) {
	a.conn.LimitUnsent(1) // so that it takes few chunks that another could send sooner
	defer a.conn.LimitUnsent(0)
	for {
		chunks := w.chunks
		if len(invitations) > 0 {
			chunks = nil
		}
		var encoded []byte
		select {
		case encoded = <-invitations:
		case encoded = <-chunks:
		case <-ctx.Done():
		}
		if encoded == nil {
			return
		}
		if err := a.sendFrame(encoded); err != nil {
			w.fail(err)
			return
		}
		buffers.Put(encoded)
	}
}

// Write waits until connections have taken all of p.
func (w *Writer) Write(p []byte) (written int, _ error) {
	for body := range slices.Chunk(p, maxChunk) {
		if err := w.handOut(frame{chunk, w.written, len(body), body}.encode()); err != nil {
			return written, err
		}
		w.written, written = w.written+1, written+len(body)
	}
	return written, nil
}

// handOut invites connections only if all are busy, so an idle stream opens none.
func (w *Writer) handOut(encoded []byte) error {
	select {
	case w.chunks <- encoded:
		return nil
	default:
		w.invite()
	}
	select {
	case w.chunks <- encoded:
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

// invite asks for more connections if the link has come to need them.
func (w *Writer) invite() {
	if more := w.first.link.connectionsFor(w.rate(), time.Now()) - w.connections; more > 0 {
		w.connections += more
		w.first.link.noteStripes()
		w.invitations <- frame{kind: invitation, number: w.number, size: more}.encode()
	}
}

// Close ends the stream. The stripes send their last chunks by themselves.
func (w *Writer) Close() error {
	defer w.fail(nil)
	w.first.sender.streams.Delete(w.number)
	close(w.chunks)
	<-w.firstIsDone
	if err := context.Cause(w.ctx); err != nil {
		return err
	}
	return w.first.sendFrame(frame{kind: end, number: w.written}.encode())
}
