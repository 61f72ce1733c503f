package web

import (
	"bytes"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

// This file joins a multiplex to its connection and loop. A connection whose socket is full is not
// read either, so whatever a viewer sends, it is owed no more than the answers to one read.

func (c *conn) beginMultiplexing() {
	c.phase, c.multiplex = multiplexing, newMultiplex(c, c.loop.frames, c.loop.backlog, c.loop.now)
}

// ask implements host.
func (c *conn) ask(s *stream, r *Request, refused *Response) {
	if refused != nil {
		c.respondOn(s, refused)
		return
	}
	switch response := c.dispatch(r, &s.conditions, s); {
	case response.IsLater():
	case response.Low:
		c.loop.deliver(c, s, &response)
	default:
		c.respondOn(s, &response)
	}
}

// post implements host.
func (c *conn) post(s *stream, r Response) { c.loop.post(letter{to: c, stream: s, response: r}) }

func (c *conn) respondOn(s *stream, response *Response) {
	l := c.loop
	reply := l.prepare(&s.conditions, response)
	c.multiplex.respond(s, response, reply, l.date, l.now)
	reply.Body = nil
}

// stepStreams reads once and writes once. It reports whether another step may achieve something.
func (c *conn) stepStreams() bool {
	l, m := c.loop, c.multiplex
	defer m.weigh()
	if u := c.unsent; u != nil {
		if progress := c.write(u); !u.sent() {
			return progress
		}
		c.release()
	}
	if c.readable && !m.failed {
		switch n, errno := c.receive(l.in); errno {
		case 0:
			l.readClock() // after the read, so never before a request was sent
			m.receive(l.in[:n], l.now)
		case unix.EAGAIN:
			c.readable = false
		default:
			c.close()
			return false
		}
	}
	if c.sendFrames() {
		return c.phase != closed
	}
	switch {
	case m.failed:
		c.connection = "close"
		c.next()
	case !c.lowTurn && m.due(true) > 0:
		l.awaitLowTurn(c)
	}
	return c.readable
}

// sendFrames reports whether there was anything to send.
func (c *conn) sendFrames() bool {
	l, m := c.loop, c.multiplex
	due, low := m.due(false), false
	if due == 0 && c.lowTurn {
		due, low = m.due(true), true
	}
	if due == 0 && len(m.control) == 0 {
		return false
	}
	l.out = m.send(l.out[:0], c.sealable(due+len(m.control)+leastSealed/2), low, l.now)
	records := c.session.seal(l.out)
	if l.out = l.out[:0]; c.phase == closed {
		return true
	}
	c.since = l.now
	if n := c.took(send(c.fd, records, 0)); n < len(records) && c.phase != closed {
		c.unsent = &unsent{head: bytes.Clone(records[n:]), transfer: transfer{copied: len(records) - n, began: l.now}}
		l.backlog.add(&c.unsent.transfer)
	}
	l.readClock()
	return true
}

// goAway tells a viewer, as its connection is closed, which of its requests were never read and are safe to repeat
// (RFC 9113, section 6.8). It sends only what the socket takes at once.
func (c *conn) goAway() {
	c.multiplex.fail(http2.ErrCodeNo)
	_, _ = c.session.tls.Write(c.multiplex.control) // if the session has failed, its alert is owed instead
	c.session.sayGoodbye()
}

// expireStreams applies the timeouts, and adds to slow the streams that are part-way sent.
func (c *conn) expireStreams(slow []slowReader) []slowReader {
	c.multiplex.expire(&c.loop.server.Limits, c.loop.now)
	for _, s := range c.multiplex.streams {
		if s.weighed {
			slow = append(slow, slowReader{&s.transfer, c, s})
		}
	}
	if len(c.multiplex.control) > 0 {
		c.postpone()
	}
	return slow
}

// cutStream spares the connection's other streams, which may be other viewers' behind a cache.
func (c *conn) cutStream(s *stream) {
	c.multiplex.cut(s, http2.ErrCodeCancel, c.loop.now)
	c.postpone()
}
