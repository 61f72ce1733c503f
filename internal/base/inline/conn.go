package inline

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync"
	"time"

	"lockstep/internal/base/socket"
)

const (
	// sendBytes is how much of a request is gathered before any is sent. With TLS the socket does that, and sealBytes
	// are encrypted at a time, which stay in the processor's cache.
	sendBytes, sealBytes = 512 << 10, 64 << 10
	// maxHeadBytes bounds an answer's head, with any interim answers before it.
	maxHeadBytes = 1 << 20
)

var (
	errUnanswered = errors.New("the connection was lost before any answer")

	largeWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, sendBytes) }}
	smallWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, sealBytes) }}
)

// conn carries one request at a time.
type conn struct {
	transport *Transport
	to        server
	plain     *socket.Conn
	stream    net.Conn // TLS over plain, or plain itself

	source   io.LimitedReader // limited only within a head
	in       *bufio.Reader
	writeErr error
	expiry   *time.Timer // it runs while the connection is idle
}

func newConn(t *Transport, to server, plain *socket.Conn, stream net.Conn) *conn {
	c := &conn{transport: t, to: to, plain: plain, stream: stream, source: io.LimitedReader{R: stream}}
	c.in = bufio.NewReader(&c.source)
	return c
}

// close never waits, and ends any read or write.
func (c *conn) close() { _ = c.plain.Close() }

// exchange sends a request and reads the head of its answer. The answer's body then owns the connection.
func (c *conn) exchange(req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: c.stream})
	}
	b := &body{conn: c, ctx: ctx, unwatch: context.AfterFunc(ctx, c.close)}
	var resp *http.Response
	err := c.send(req)
	if err == nil || c.writeErr != nil { // a server that refuses a body may say why, and hang up
		resp, err = c.readHead(req)
	}
	if err != nil {
		b.end(false)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	b.from, b.isLast = resp.Body, resp.Close || req.Close || c.writeErr != nil
	if resp.Body == http.NoBody {
		b.end(true)
	} else {
		resp.Body = b
	}
	return resp, nil
}

// send leaves a request unfinished if its body fails.
func (c *conn) send(req *http.Request) error {
	if !c.to.secure {
		return c.writeThrough(&largeWriters, req)
	}
	var unwritten error
	err := c.plain.Gather(func() error { // or each TLS record would take a system call
		unwritten = c.writeThrough(&smallWriters, req)
		return unwritten
	})
	if unwritten == nil {
		c.writeErr = err
	}
	return err
}

func (c *conn) writeThrough(writers *sync.Pool, req *http.Request) error {
	out := writers.Get().(*bufio.Writer)
	out.Reset(c)
	defer func() {
		out.Reset(nil)
		writers.Put(out)
	}()
	err := req.Write(struct{ *bufio.Writer }{out}) // it would flush a bare one after the head
	if err != nil {
		return err
	}
	return out.Flush()
}

// Write tells the connection's failures from a body's.
func (c *conn) Write(p []byte) (sent int, _ error) {
	sent, c.writeErr = c.stream.Write(p)
	return sent, c.writeErr
}

func (c *conn) readHead(req *http.Request) (*http.Response, error) {
	if limit := c.transport.like.ResponseHeaderTimeout; limit > 0 {
		_ = c.plain.SetReadDeadline(time.Now().Add(limit)) // if it is closed, the read says so
		defer func() { _ = c.plain.SetReadDeadline(time.Time{}) }()
	}
	c.source.N = maxHeadBytes
	if _, err := c.in.Peek(1); errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnanswered, cmp.Or(c.writeErr, err))
	}
	for {
		resp, err := http.ReadResponse(c.in, req)
		if err != nil || resp.StatusCode >= http.StatusOK {
			c.source.N = math.MaxInt64
			return resp, err
		}
	}
}

// body is an answer's. If it is read to its end the connection is used again. Close may be called beside a Read.
type body struct {
	conn    *conn
	ctx     context.Context
	unwatch func() bool // stops ctx from closing the connection
	from    io.Reader
	isLast  bool // of its connection

	once sync.Once
	err  error // of the Read that ended it
}

func (b *body) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.from.Read(p)
	if err != nil {
		isWhole := errors.Is(err, io.EOF)
		if b.err = err; !isWhole {
			b.err = cmp.Or(context.Cause(b.ctx), err)
		}
		b.end(isWhole)
	}
	return n, b.err
}

func (b *body) Close() error {
	b.end(false)
	return nil
}

func (b *body) end(isWhole bool) {
	b.once.Do(func() {
		if isOpen := b.unwatch(); isOpen && isWhole && !b.isLast && b.conn.in.Buffered() == 0 {
			b.conn.transport.keepIdle(b.conn)
		} else {
			b.conn.close()
		}
	})
}
