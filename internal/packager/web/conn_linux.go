package web

import (
	"bytes"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/timeline"
)

const (
	// inlineBody is the largest body that is copied behind its head, to be sent in one call.
	inlineBody = 16 << 10

	// A connection's turn ends after this many steps. A step reads once, answers one request or
	// writes up to writeStep bytes.
	turnSteps = 8
	writeStep = 1 << 20

	// linger is how long a closing connection's input is discarded. Closing with input unread would
	// reset the connection, and the viewer could lose the response.
	linger = 2 * time.Second
)

type phase uint8

const (
	reading   phase = iota // the next request
	held                   // by the Handler, or deferred; nothing is read meanwhile, so responses keep their order
	writing                // what the socket had no room for
	lingering              // after the last response
	closed
)

// conn is one viewer's connection. It belongs to its loop's goroutine.
type conn struct {
	loop   *loop
	fd     int
	number int32
	phase  phase

	readable  bool // since the last edge, no read has emptied the socket
	hungUp    bool // the end of the input is in the socket, and gets no edge of its own
	postponed bool // it is in loop.again
	waiting   bool // it is in loop.deferred, to send more
	fresh     bool // it has not sent a request yet

	since      time.Duration // when the present wait began
	input      []byte        // read but not parsed
	partial    bool          // input is known to hold no whole head
	connection string        // the Connection header of the response that is due
	conditions Conditions    // of the held request
	unsent     *unsent
}

// unsent is the rest of a response.
type unsent struct {
	head     []byte
	copied   int    // bytes that head had when it was kept
	whole    []byte // the Response's Body, of which [from, to) is left
	file     *os.File
	from, to int
	began    time.Duration
	low      bool
}

func (u *unsent) sent() bool { return len(u.head) == 0 && u.from == u.to }

// Reply implements Replier.
func (c *conn) Reply(r Response) { c.loop.post(letter{to: c, response: r}) }

// advance does what can be done without waiting, or its fair share of that.
func (c *conn) advance() {
	for range turnSteps {
		if !c.step() {
			return
		}
	}
	if !c.postponed {
		c.postponed = true
		c.loop.again = append(c.loop.again, c)
	}
}

// step reports whether another step may achieve something.
func (c *conn) step() bool {
	switch {
	case c.phase == writing:
		u := c.unsent
		progress := c.write(u)
		if progress && u.sent() {
			c.next()
		}
		return progress
	case c.phase == reading && len(c.input) > 0 && !c.partial:
		c.loop.now = timeline.Mono()
		c.input = c.serve(c.input)
		return true
	case c.phase == reading || c.phase == lingering:
		return c.readable && c.read()
	}
	return false
}

func (c *conn) read() bool {
	l := c.loop
	n, errno := recv(c.fd, l.in)
	switch {
	case errno == unix.EAGAIN:
		c.readable = false
		return false
	case errno != 0 || n == 0:
		c.close()
		return false
	}
	c.readable = n == len(l.in) || c.hungUp
	l.now = timeline.Mono() // after the read, so never before the request was sent
	switch {
	case c.phase == lingering:
	case len(c.input) > 0:
		// Parsing again only at a line's end keeps a head that comes byte by byte cheap.
		c.input = append(c.input, l.in[:n]...)
		c.partial = bytes.IndexByte(l.in[:n], '\n') < 0 && len(c.input) < MaxHead
	default:
		if !c.fresh {
			c.since = l.now
		}
		if rest := c.serve(l.in[:n]); len(rest) > 0 {
			c.input = bytes.Clone(rest)
		}
	}
	return true
}

// serve answers or hands over the first request in input, and returns what follows it.
func (c *conn) serve(input []byte) (rest []byte) {
	l := c.loop
	r := &l.request
	parsed := Parse(input, r)
	c.connection = parsed.Connection
	if c.partial = parsed.Length == 0; parsed.Refusal != nil {
		c.respond(&r.Conditions, parsed.Refusal)
		return nil
	} else if c.partial {
		return input
	}
	c.fresh = false
	r.Arrived, r.Busy = l.now, l.turn > busyTurn
	switch response := Dispatch(l.server.Handler, r, c); {
	case response.IsLater():
		c.phase, c.conditions = held, r.Conditions
	case response.Low:
		c.phase, c.conditions = held, r.Conditions
		l.deliver(c, &response)
	default:
		c.respond(&r.Conditions, &response)
	}
	if parsed.Length == len(input) {
		return nil
	}
	return input[parsed.Length:]
}

// respond sends as much of a response as the socket takes at once.
func (c *conn) respond(conditions *Conditions, response *Response) {
	l := c.loop
	reply := &l.reply
	reply.Prepare(conditions, response)
	l.responses[reply.Status/100]++
	l.bytes += int64(len(reply.Body))
	u := unsent{head: reply.AppendHead(l.out, l.date, c.connection), began: l.now}
	if len(reply.Body) <= inlineBody {
		u.head = append(u.head, reply.Body...)
	} else {
		u.whole, u.file, u.from, u.to = response.Body, response.File, reply.Offset, reply.Offset+len(reply.Body)
	}
	reply.Body = nil
	c.since = l.now
	if c.write(&u); c.phase == closed {
		return
	}
	if u.sent() {
		c.next()
		return
	}
	c.phase = writing
	c.unsent = &unsent{head: bytes.Clone(u.head), whole: u.whole, file: u.file, from: u.from, to: u.to, began: u.began, copied: len(u.head), low: response.Low}
	l.backlog.add(c.unsent)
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
	c.loop.now = timeline.Mono()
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

// next follows a response.
func (c *conn) next() {
	c.release()
	c.phase, c.conditions = reading, Conditions{}
	if c.connection == "close" {
		c.phase = lingering
		_ = unix.Shutdown(c.fd, unix.SHUT_WR)
	}
}

func (c *conn) release() {
	if c.unsent != nil {
		c.loop.backlog.remove(c.unsent)
		c.unsent = nil
	}
}

func (c *conn) overdue() bool {
	limits, waited := &c.loop.server.Limits, c.loop.now-c.since
	switch {
	case c.phase == held:
		return false
	case c.phase == writing:
		return waited > limits.Stall
	case c.phase == lingering:
		return waited > linger
	case c.fresh || len(c.input) > 0:
		return waited > limits.Head
	}
	return waited > limits.Idle
}

func (c *conn) close() {
	l := c.loop
	if c.phase == writing {
		// Reset, so that the kernel does not keep the rest for a viewer who is not reading.
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	_ = unix.Close(c.fd)
	c.release()
	c.phase, c.input = closed, nil
	l.conns[c.number] = nil
	l.free = append(l.free, c.number)
	l.server.Stats.Connections.Add(-1)
}
