// Package socket lies between TLS and TCP, and moves many TLS records in each system call.
//
// crypto/tls reads and writes one record, of at most 16 KiB, at a time. For video that costs more
// in the kernel than the cipher does. A Conn holds a buffer only while it holds bytes, so an idle
// one costs no memory.
package socket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

const bufferSize = 128 << 10

type buffer [bufferSize]byte

// bulkBuffer takes over in a Gather that has filled a buffer. Each write to a socket may wake its reader.
type bulkBuffer [4 * bufferSize]byte

var (
	buffers     = sync.Pool{New: func() any { return new(buffer) }}
	bulkBuffers = sync.Pool{New: func() any { return new(bulkBuffer) }}
)

// Conn is a TCP connection that reads ahead, and can gather writes. One goroutine at a time may read.
type Conn struct {
	net.Conn
	raw     syscall.RawConn
	onClose func()

	in      *buffer // nil when unread is empty
	unread  []byte
	readErr error
	tryRead func(fd uintptr) bool

	expected int64 // bytes that are sure to come; see Expect
	lowWater int

	writing sync.Mutex
	out     []byte // nil except within Gather
	unsent  int

	neverWaits bool // see WriteBehind
	kept       []byte

	written, lookedAt atomic.Int64  // bytes; see Look
	resent            atomic.Uint32 // packets, when Look last found bytes waiting
}

// Dial connects to a TCP address.
func Dial(ctx context.Context, address string) (*Conn, error) {
	tcp, err := DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	return Wrap(tcp)
}

// Wrap takes over a connection.
func Wrap(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, tcp.Close())
	}
	c := &Conn{Conn: tcp, raw: raw, onClose: func() {}}
	c.tryRead = c.fill
	return c, nil
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.in == nil {
		if err := c.raw.Read(c.tryRead); err != nil {
			return 0, err
		}
		if c.readErr != nil {
			return 0, c.readErr
		}
	}
	n := copy(p, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		buffers.Put(c.in)
		c.in, c.unread = nil, nil
	}
	return n, nil
}

// fill reads without blocking, and reports whether there is anything to tell.
func (c *Conn) fill(fd uintptr) bool {
	b := buffers.Get().(*buffer)
	n, err := read(int(fd), b[:])
	if n > 0 {
		c.in, c.unread, c.expected = b, b[:n], max(0, c.expected-int64(n))
		return true
	}
	buffers.Put(b)
	switch {
	case errors.Is(err, syscall.EINTR):
		return c.fill(fd)
	case errors.Is(err, syscall.EAGAIN):
		c.wakeFor(fd)
		return false
	case err == nil:
		c.readErr = io.EOF
	default:
		c.readErr = &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", err)}
	}
	return true
}

// Gather sends what writes gives the connection in as few system calls as it can. A connection
// is of no more use after an error.
func (c *Conn) Gather(writes func() error) error {
	c.writing.Lock()
	c.out = buffers.Get().(*buffer)[:]
	c.writing.Unlock()
	defer func() { // an HTTP handler gives up by a panic
		c.writing.Lock()
		defer c.writing.Unlock()
		c.replaceOut(nil)
	}()
	if err := writes(); err != nil {
		return err
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	err := c.flush()
	c.replaceOut(nil) // before another goroutine can add to it
	return err
}

// replaceOut gives up the buffer that writes are gathered in, with anything unsent.
func (c *Conn) replaceOut(next []byte) {
	switch len(c.out) {
	case len(buffer{}):
		buffers.Put((*buffer)(c.out))
	case len(bulkBuffer{}):
		bulkBuffers.Put((*bulkBuffer)(c.out))
	}
	c.out, c.unsent = next, 0
}

func (c *Conn) Write(p []byte) (n int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.neverWaits {
		return c.sendOrKeep(p)
	}
	if c.out == nil {
		return c.send(p, true)
	}
	for n < len(p) && err == nil {
		copied := copy(c.out[c.unsent:], p[n:])
		if n, c.unsent = n+copied, c.unsent+copied; c.unsent < len(c.out) {
			break
		}
		if err = c.flush(); len(c.out) == bufferSize {
			c.replaceOut(bulkBuffers.Get().(*bulkBuffer)[:])
		}
	}
	return n, err
}

func (c *Conn) flush() error {
	unsent := c.out[:c.unsent]
	c.unsent = 0
	_, err := c.send(unsent, true)
	return err
}

// send writes all of p if it waits for room, and otherwise as much as fits.
func (c *Conn) send(p []byte, waits bool) (sent int, failure error) {
	err := c.raw.Write(func(fd uintptr) bool {
		for sent < len(p) {
			switch n, err := write(int(fd), p[sent:]); {
			case err == nil:
				sent += n
				c.written.Add(int64(n))
			case errors.Is(err, syscall.EAGAIN):
				return !waits
			case !errors.Is(err, syscall.EINTR):
				failure = &net.OpError{Op: "write", Net: "tcp", Addr: c.RemoteAddr(), Err: os.NewSyscallError("write", err)}
				return true
			}
		}
		return true
	})
	return sent, cmp.Or(err, failure)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	defer c.onClose()
	return c.Conn.Close()
}
