package web

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A step seals as much of a body as the socket has room for, within these bounds. What is sealed
	// and not taken must be kept for that viewer alone, so the least is what a stalled one costs. The
	// most stays in the processor's cache between the cipher and the kernel.
	leastSealed = 4 << 10
	mostSealed  = 256 << 10

	// maxOwed bounds what crypto/tls may say of its own accord to a viewer who is not reading.
	maxOwed = 64 << 10
)

var errNotReading = errors.New("the viewer does not read the answers to its TLS messages")

// session is a connection's TLS. It is also the net.Conn under crypto/tls, which is how a library
// that expects to block runs in a loop that must not:
//
//   - A read that finds nothing reports a timeout, after which crypto/tls can read again.
//   - A write always succeeds, into memory, and the loop sends it when it can.
//   - A handshake survives neither, so it is a coroutine that pauses in Read (handshake_linux.go).
type session struct {
	conn *conn
	tls  *tls.Conn

	unread bool   // since the last edge, no read has emptied the socket
	owed   []byte // records that are not yet sent; outside seal, only handshake messages and alerts
	limit  int    // of owed

	shake *handshake // until it ends
}

func (s *session) Read(b []byte) (int, error) {
	for {
		if s.unread {
			n, errno := recv(s.conn.fd, b)
			s.unread = errno == 0 && (n == len(b) || s.conn.hungUp)
			switch {
			case errno == unix.EAGAIN:
			case errno != 0:
				return 0, errno
			case n == 0:
				return 0, io.EOF
			default:
				return n, nil
			}
		}
		if s.shake == nil {
			return 0, os.ErrDeadlineExceeded
		}
		if !s.shake.pause(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
}

func (s *session) Write(b []byte) (int, error) {
	if len(s.owed) > s.limit {
		return 0, errNotReading
	}
	s.owed = append(s.owed, b...)
	return len(b), nil
}

// The rest of net.Conn does nothing: the loop keeps the time and the socket, and needs no address.

func (*session) Close() error                     { return nil }
func (*session) SetDeadline(time.Time) error      { return nil }
func (*session) SetReadDeadline(time.Time) error  { return nil }
func (*session) SetWriteDeadline(time.Time) error { return nil }
func (*session) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*session) RemoteAddr() net.Addr             { return &net.TCPAddr{} }

// receive is recv for what the viewer has sealed.
func (s *session) receive(b []byte) (int, unix.Errno) {
	switch n, err := s.tls.Read(b); {
	case n > 0: // an error that came with them comes again
		return n, 0
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, unix.EAGAIN
	}
	return 0, unix.ECONNRESET
}

// seal returns the records for some bytes, behind any that were owed. They lie in the loop's buffer,
// and are good until its next seal. If the session has failed, it closes the connection.
func (s *session) seal(plain []byte) []byte {
	l := s.conn.loop
	s.owed, s.limit = append(l.sealed[:0], s.owed...), maxOwed+2*mostSealed
	_, err := s.tls.Write(plain)
	l.sealed, s.owed, s.limit = s.owed, nil, maxOwed
	if err != nil {
		s.conn.close()
		return nil
	}
	return l.sealed
}

// sendOwed sends as much of what is owed as the socket takes. A failure shows in the next read.
func (s *session) sendOwed() {
	if len(s.owed) == 0 {
		return
	}
	if n, errno := send(s.conn.fd, s.owed, 0); errno == 0 && n == len(s.owed) {
		s.owed = nil
	} else if errno == 0 {
		s.owed = s.owed[n:]
	}
}

// sayGoodbye tells the viewer that nothing was cut off. Call it only between responses.
func (s *session) sayGoodbye() {
	_ = s.tls.CloseWrite() // if the session has failed, its alert is owed instead
	s.sendOwed()
}

// sealable returns how many of so many bytes to seal in one step.
func (c *conn) sealable(size int) int {
	if size <= leastSealed {
		return size
	}
	return min(size, max(sendRoom(c.fd), leastSealed), mostSealed)
}

// writeSealed sends one step of a body whose head has gone. The records that the socket does not
// take become the head, so that they go first next time.
func (c *conn) writeSealed(u *unsent) bool {
	size := c.sealable(u.to - u.from)
	records := c.session.seal(u.whole[u.from : u.from+size])
	if c.phase == closed {
		return false
	}
	u.from += size
	n := c.took(send(c.fd, records, 0))
	if u.head = nil; n < len(records) {
		u.head = bytes.Clone(records[n:])
	}
	if c.unsent != nil {
		c.loop.backlog.recount(&c.unsent.transfer, len(u.head))
	}
	return n > 0
}
