package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

var errReplaced = errors.New("the peer connected again")

// conn is one connection of a link, with the envelopes that wait for it. They end with it.
type conn struct {
	socket  *tls.Conn
	ctx     context.Context
	fail    context.CancelCauseFunc // closes the socket; the first cause is kept
	drained chan struct{}           // closed when nothing more will be delivered
	wake    chan struct{}

	mu          sync.Mutex
	queue       [][]byte
	queuedBytes int
}

func newConn(ctx context.Context, socket *tls.Conn) *conn {
	c := &conn{socket: socket, drained: make(chan struct{}), wake: make(chan struct{}, 1)}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() { _ = socket.NetConn().Close() }) // TLS's own farewell can block
	return c
}

func (c *conn) enqueue(envelope []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) >= maxQueuedEnvelopes || c.queuedBytes+len(envelope) > maxQueuedBytes {
		return false
	}
	c.queue = append(c.queue, envelope)
	c.queuedBytes += len(envelope)
	select {
	case c.wake <- struct{}{}:
	default:
	}
	return true
}

// take empties the queue, and gives it spare's memory.
func (c *conn) take(spare [][]byte) [][]byte {
	clear(spare)
	c.mu.Lock()
	defer c.mu.Unlock()
	batch := c.queue
	c.queue, c.queuedBytes = spare[:0], 0
	return batch
}

// write sends the queue, and a heartbeat only when there has been nothing else to send. A write that blocks needs
// no deadline of its own: the peer then hears nothing, hangs up, and so falls silent for read.
func (c *conn) write(verify func(tls.ConnectionState) error) error {
	heartbeat, verifiedAt := time.NewTimer(heartbeatAfter), time.Now()
	defer heartbeat.Stop()
	out := bufio.NewWriterSize(c.socket, 16<<10)
	var batch [][]byte
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case <-heartbeat.C:
			writeFrame(out, nil)
		case <-c.wake:
			batch = c.take(batch)
			for _, envelope := range batch {
				writeFrame(out, envelope)
			}
		}
		if err := out.Flush(); err != nil {
			return err
		}
		heartbeat.Reset(heartbeatAfter)
		if time.Since(verifiedAt) >= reverifyEvery {
			verifiedAt = time.Now()
			if err := verify(c.socket.ConnectionState()); err != nil {
				return err
			}
		}
	}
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
