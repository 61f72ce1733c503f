package web

import (
	"bytes"
	"cmp"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"lockstep/internal/media/timeline"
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
	reading      phase = iota // the next request
	held                      // by the Handler, or deferred; nothing is read meanwhile, so responses keep their order
	writing                   // what the socket had no room for
	lingering                 // after the last response
	silent                    // it is to speak TLS, and has sent nothing yet
	knocking                  // it waits at admission control
	shaking                   // hands
	multiplexing              // HTTP/2, in which each stream has a state of its own
	closed
)

// conn is one viewer's connection. It belongs to its loop.
type conn struct {
	loop   *loop
	fd     int
	number int32
	phase  phase

	readable  bool // since the last edge, no read has emptied the socket
	hungUp    bool // the end of the input is in the socket, and gets no edge of its own
	postponed bool // it is in loop.again
	waiting   bool // it is in loop.deferred, to send more
	lowTurn   bool // it is advancing in its turn for Low work
	fresh     bool // it has not sent a request yet

	since      time.Duration // when the present wait began
	input      []byte        // read but not parsed
	partial    bool          // input is known to hold no whole request
	awaited    int           // see Parsed
	connection string        // the Connection header of the response that is due
	conditions Conditions    // of the held request
	unsent     *unsent
	session    *session   // nil without TLS
	multiplex  *multiplex // nil but for HTTP/2

	acknowledged uint64 // bytes, when noteProgress last looked
}

// Reply implements Replier.
func (c *conn) Reply(r Response) { c.loop.post(letter{to: c, response: r}) }

// advance does what can be done without waiting, or its fair share of that.
func (c *conn) advance() {
	for range turnSteps {
		if !c.step() {
			return
		}
	}
	c.postpone()
}

// postpone has the connection advance in the loop's next turn.
func (c *conn) postpone() {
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
	case c.phase == multiplexing:
		return c.stepStreams()
	case c.phase == silent && c.readable:
		c.knock()
	case c.phase == shaking:
		return c.shake()
	}
	return false
}

// notice takes note of an edge.
func (c *conn) notice(events uint32) {
	c.hungUp = c.hungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	if events&^unix.EPOLLOUT == 0 {
		return
	}
	if c.readable = true; c.session != nil {
		c.session.unread = true
	}
}

func (c *conn) receive(b []byte) (int, syscall.Errno) {
	if c.session != nil {
		return c.session.receive(b)
	}
	return recv(c.fd, b)
}

func (c *conn) read() bool {
	l := c.loop
	n, errno := c.receive(l.in)
	switch {
	case errno == unix.EAGAIN:
		c.readable = false
		return false
	case errno != 0 || n == 0:
		c.close()
		return false
	}
	c.readable = n == len(l.in) || c.hungUp || c.session != nil // which may hold more records
	l.now = timeline.Mono()                                     // after the read, so never before the request was sent
	switch {
	case c.phase == lingering:
	case len(c.input) > 0:
		// Parsing again only at a line's end keeps a head that comes byte by byte cheap.
		c.input = append(c.input, l.in[:n]...)
		c.partial = bytes.IndexByte(l.in[:n], '\n') < 0 && len(c.input) < cmp.Or(c.awaited, MaxHead)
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
	c.connection, c.awaited = parsed.Connection, parsed.Awaited
	if c.partial = parsed.Length == 0; parsed.Refusal != nil {
		c.respond(&r.Conditions, parsed.Refusal)
		return nil
	} else if c.partial {
		return input
	}
	c.fresh = false
	switch response := c.dispatch(r, &r.Conditions, c); {
	case response.IsLater():
		c.phase, c.conditions = held, r.Conditions
	case response.Low:
		c.phase, c.conditions = held, r.Conditions
		l.deliver(c, nil, &response)
	default:
		c.respond(&r.Conditions, &response)
	}
	if parsed.Length == len(input) {
		return nil
	}
	return input[parsed.Length:]
}

// next follows a response.
func (c *conn) next() {
	c.release()
	c.phase, c.conditions = reading, Conditions{}
	if c.connection == "close" {
		if c.phase = lingering; c.session != nil {
			c.session.sayGoodbye()
		}
		_ = unix.Shutdown(c.fd, unix.SHUT_WR)
	}
}

func (c *conn) release() {
	if c.unsent != nil {
		c.loop.backlog.remove(&c.unsent.transfer)
		c.unsent = nil
	}
}

func (c *conn) close() {
	switch {
	case c.phase == shaking:
		c.endHandshake()
	case c.phase == reading && c.session != nil:
		c.session.sayGoodbye()
	case c.phase == multiplexing && c.unsent == nil && !c.multiplex.failed:
		c.goAway()
	case c.unsent != nil:
		// Reset, so that the kernel does not keep the rest for a viewer who is not reading.
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	_ = unix.Close(c.fd)
	if c.release(); c.multiplex != nil {
		c.multiplex.fail(http2.ErrCodeNo)
	}
	l := c.loop
	c.phase, c.input = closed, nil
	l.conns[c.number] = nil
	l.free = append(l.free, c.number)
	l.server.Stats.Connections.Add(-1)
}
