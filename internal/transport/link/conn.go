package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/socket"
)

var errReplaced = errors.New("the peer connected again")

// maxDirect is the most that a caller of flush encrypts and writes itself.
const maxDirect = 64 << 10

// conn is one connection of a link, with the envelopes that wait for it. They end with it.
//
// Whoever has queued envelopes writes them too, since waking a thread costs more than the write does, and may take
// milliseconds on a busy host. The connection's own goroutine takes over whatever would make that caller wait.
type conn struct {
	socket  *tls.Conn
	plain   *socket.Conn // beneath it, which never waits; nil if that is of another kind
	ctx     context.Context
	fail    context.CancelCauseFunc // closes the socket; the first cause is kept
	drained chan struct{}           // closed when nothing more will be delivered
	wake    chan struct{}

	mu          sync.Mutex
	queue       [][]byte
	queuedBytes int

	writing    sync.Mutex    // around these, and from taking a batch until it is written
	out        *bufio.Writer // over the conn itself
	mayWait    bool          // it is the connection's goroutine that writes
	batch      [][]byte
	heartbeat  *time.Timer
	verifiedAt time.Time
}

func newConn(ctx context.Context, secure *tls.Conn) *conn {
	c := &conn{
		socket: secure, drained: make(chan struct{}), wake: make(chan struct{}, 1),
		heartbeat: time.NewTimer(heartbeatAfter), verifiedAt: time.Now(),
	}
	c.out = bufio.NewWriterSize(c, 16<<10)
	if c.plain, _ = secure.NetConn().(*socket.Conn); c.plain != nil {
		c.plain.WriteBehind()
	}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() { _ = secure.NetConn().Close() }) // TLS's own farewell can block
	return c
}

// enqueue reports whether there was room, and whether the envelope is the first to wait. A flush must then follow.
func (c *conn) enqueue(envelope []byte) (queued, isFirst bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) >= maxQueuedEnvelopes || c.queuedBytes+len(envelope) > maxQueuedBytes {
		return false, false
	}
	c.queue = append(c.queue, envelope)
	c.queuedBytes += len(envelope)
	return true, len(c.queue) == 1
}

// take empties the queue into the batch, unless it holds more than so many bytes.
func (c *conn) take(most int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queuedBytes > most {
		return false
	}
	c.batch, c.queue, c.queuedBytes = c.queue, c.batch[:0], 0
	return true
}

// flush has the queue sent. It never waits.
func (c *conn) flush() {
	if !c.writeDirectly() {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

// writeDirectly reports whether it has left nothing for the connection's goroutine.
func (c *conn) writeDirectly() bool {
	if c.plain == nil || !c.writing.TryLock() {
		return false
	}
	defer c.writing.Unlock()
	if c.plain.IsBehind() || !c.take(maxDirect) {
		return false
	}
	if err := c.writeBatch(false); err != nil {
		c.fail(err)
	}
	return !c.plain.IsBehind() && time.Since(c.verifiedAt) < reverifyEvery
}

// write sends what flush leaves, and a heartbeat only when there has been nothing else to send. A write that blocks needs
// no deadline of its own: the peer then hears nothing, hangs up, and so falls silent for read.
func (c *conn) write(verify func(tls.ConnectionState) error) (err error) {
	for err == nil {
		select {
		case <-c.ctx.Done():
			return nil
		case <-c.heartbeat.C:
			c.enqueue(nil)
		case <-c.wake:
		}
		err = c.writeAll(verify)
	}
	return err
}

func (c *conn) writeAll(verify func(tls.ConnectionState) error) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.take(maxQueuedBytes)
	err := c.writeBatch(true)
	if err == nil {
		err = c.catchUp()
	}
	if err == nil && time.Since(c.verifiedAt) >= reverifyEvery {
		c.verifiedAt, err = time.Now(), verify(c.socket.ConnectionState())
	}
	return err
}

func (c *conn) writeBatch(mayWait bool) error {
	if c.mayWait = mayWait; len(c.batch) == 0 {
		return nil
	}
	for _, envelope := range c.batch {
		writeFrame(c.out, envelope)
	}
	clear(c.batch)
	c.heartbeat.Reset(heartbeatAfter)
	return c.out.Flush()
}

// Write leaves the socket no more than about maxDirect bytes to keep.
func (c *conn) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, maxDirect) {
		_, err := c.socket.Write(piece)
		if err == nil {
			err = c.catchUp()
		}
		if err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (c *conn) catchUp() error {
	if c.plain == nil || !c.mayWait {
		return nil
	}
	return c.plain.CatchUp()
}

// writeFrame leaves any error for Flush to report.
func writeFrame(out *bufio.Writer, envelope []byte) {
	_, _ = out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(envelope))))
	_, _ = out.Write(envelope)
}

func (c *conn) read(in io.Reader, deliver func([]byte)) error {
	return readFrames(bufio.NewReaderSize(patientReader{c.socket, in}, 16<<10), deliver)
}

// patientReader counts silence from the last byte, so a long envelope on a slow path gets through.
type patientReader struct {
	socket *tls.Conn
	in     io.Reader
}

func (r patientReader) Read(p []byte) (int, error) {
	if err := r.socket.SetReadDeadline(time.Now().Add(silenceLimit)); err != nil {
		return 0, err
	}
	return r.in.Read(p)
}

func readFrames(in io.Reader, deliver func([]byte)) error {
	var header [4]byte
	for {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[:])
		if size > MaxEnvelope {
			return fmt.Errorf("an envelope of %d bytes is over the limit of %d", size, MaxEnvelope)
		}
		if size == 0 {
			continue
		}
		envelope := make([]byte, size)
		if _, err := io.ReadFull(in, envelope); err != nil {
			return err
		}
		deliver(envelope)
	}
}
