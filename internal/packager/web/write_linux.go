package web

import (
	"bytes"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsent is the rest of a response.
type unsent struct {
	transfer
	head     []byte
	file     *os.File
	from, to int // the part of whole that is left
}

func (u *unsent) sent() bool { return len(u.head) == 0 && u.from == u.to }

// respond sends as much of a response as the socket takes at once.
func (c *conn) respond(conditions *Conditions, response *Response) {
	l := c.loop
	reply := l.prepare(conditions, response)
	u := unsent{head: reply.AppendHead(l.out, l.date, c.connection), transfer: transfer{began: l.now, low: response.Low}}
	if len(reply.Body) <= inlineBody {
		u.head = append(u.head, reply.Body...)
	} else {
		u.whole, u.file, u.from, u.to = response.Body, response.File, reply.Offset, reply.Offset+len(reply.Body)
	}
	reply.Body = nil
	c.since = l.now
	if c.session != nil {
		if u.head = c.session.seal(u.head); c.phase == closed {
			return
		}
	}
	if c.write(&u); c.phase == closed {
		return
	}
	if u.sent() {
		c.next()
		return
	}
	c.phase = writing
	u.copied = len(u.head)
	c.unsent = &unsent{transfer: u.transfer, head: bytes.Clone(u.head), file: u.file, from: u.from, to: u.to}
	l.backlog.add(&c.unsent.transfer)
}

// write sends the head and one step of the body. It reports whether the socket may take more.
func (c *conn) write(u *unsent) bool {
	if len(u.head) > 0 {
		var more uintptr
		if u.from < u.to {
			more = unix.MSG_MORE
		}
		n := c.took(send(c.fd, u.head, more))
		if u.head = u.head[n:]; len(u.head) > 0 {
			return n > 0
		}
	}
	size := min(u.to-u.from, writeStep)
	if size == 0 {
		return true
	}
	defer c.loop.readClock() // a step takes long
	if c.session != nil {
		return c.writeSealed(u)
	}
	var (
		n     int
		errno syscall.Errno
		sent  bool
	)
	if u.file != nil {
		n, errno, sent = sendFile(c.fd, u.file, u.from, size)
	}
	if !sent {
		n, errno = send(c.fd, u.whole[u.from:u.from+size], 0)
	}
	n = c.took(n, errno)
	u.from += n
	return n > 0 // a short write need not mean a full socket, and only a full one gets an edge
}

// took returns how many bytes a write sent, and closes the connection if it failed.
func (c *conn) took(n int, errno syscall.Errno) int {
	switch errno {
	case 0:
		c.since = c.loop.now
		return n
	case unix.EAGAIN:
	default:
		c.close()
	}
	return 0
}
