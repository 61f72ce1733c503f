package mtls

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/internal/base/socket"
)

// watching is a listener whose connections remember how they ended.
type watching struct{ net.Listener }

// Accept passes over callers that have given up. A node that was paused finds hundreds, and each would cost it half a handshake.
func (l watching) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		tcp, isTCP := c.(*socket.Conn)
		if !isTCP || !tcp.HungUp() {
			return &watched{Conn: c}, nil
		}
		_ = c.Close()
	}
}

// watched lies beneath TLS, since net/http does not say why it closes a connection.
type watched struct {
	net.Conn
	failure  atomic.Pointer[error] // the first: the kernel reports its error once, and EOF after that
	timedOut atomic.Bool           // a read met the deadline that is still in force
}

func (c *watched) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.timedOut.Store(true)
	} else if err != nil {
		c.failure.CompareAndSwap(nil, new(err))
	}
	return n, err
}

// SetReadDeadline forgets a timeout, since net/http interrupts a read of its own with one after each request.
func (c *watched) SetReadDeadline(t time.Time) error {
	c.timedOut.Store(false)
	return c.Conn.SetReadDeadline(t)
}

// endedByPeer tells a peer that hung up from one that this end gave up. If no read has failed,
// the peer said farewell in TLS or HTTP.
func (c *watched) endedByPeer() bool {
	if err := c.failure.Load(); err != nil {
		return errors.Is(*err, io.EOF) || errors.Is(*err, syscall.ECONNRESET)
	}
	return !c.timedOut.Load()
}
