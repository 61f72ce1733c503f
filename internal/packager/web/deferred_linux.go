package web

import (
	"time"

	"lockstep/internal/media/timeline"
)

const (
	// A loop works on Low responses for lowSlice at most, and then leaves them alone for as long. The
	// rest matters: while no processor is idle, the runtime looks at the stores' links only every 10 ms.
	lowSlice = time.Millisecond

	// lowPatience is how long a Low response may wait to begin before it is refused.
	lowPatience = time.Second
)

// deferred is a Low response to begin, or with no response a connection to send more of one to.
type deferred struct {
	to       *conn
	stream   *stream // nil but for HTTP/2
	response Response
	since    time.Duration
}

// deliver begins a held request's response, now or in its turn.
func (l *loop) deliver(c *conn, s *stream, response *Response) {
	if response.Low {
		l.deferred = append(l.deferred, deferred{c, s, *response, l.now})
		return
	}
	c.answer(s, response)
	l.resume(c)
}

// answer begins the response to a held request, unless the viewer has gone.
func (c *conn) answer(s *stream, response *Response) {
	switch c.phase {
	case held:
		c.respond(&c.conditions, response)
	case multiplexing:
		c.respondOn(s, response)
	default:
	}
}

// resume lets a connection advance, now or in its turn.
func (l *loop) resume(c *conn) {
	if c.phase == writing && c.unsent.low {
		l.awaitLowTurn(c)
		return
	}
	c.advance()
	l.yield()
}

func (l *loop) awaitLowTurn(c *conn) {
	if !c.waiting {
		c.waiting = true
		l.deferred = append(l.deferred, deferred{to: c, since: l.now})
	}
}

// serveDeferred takes one slice of the deferred work, and one of handshakes. Call it when there is no other.
func (l *loop) serveDeferred() {
	began := timeline.Mono()
	for l.now = began; len(l.deferred) > 0 && l.now-began < lowSlice; l.now = timeline.Mono() {
		l.takeDeferred(&l.deferred[0].response)
	}
	opened := l.answerAdmission(true)
	if l.restUntil = l.now + min(l.now-began, lowSlice); !opened && len(l.deferred) == 0 && len(l.knocking) > 0 {
		l.restUntil = l.now + admissionRetry
	}
	l.report()
}

// expireDeferred refuses the responses that have waited too long. One that has begun is carried on.
func (l *loop) expireDeferred() {
	for now := l.now; len(l.deferred) > 0 && now-l.deferred[0].since > lowPatience; {
		l.takeDeferred(&tooBusy)
	}
	l.report()
}

func (l *loop) takeDeferred(response *Response) {
	first := &l.deferred[0]
	c := first.to
	if first.response.IsLater() {
		c.waiting = false
	} else {
		c.answer(first.stream, l.backlog.admit(response))
	}
	*first, l.deferred = deferred{}, l.deferred[1:]
	c.lowTurn = true
	c.advance()
	c.lowTurn = false
}
