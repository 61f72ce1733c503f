package web

import (
	"net/http"
	"time"

	"lockstep/internal/timeline"
)

const (
	// A loop works on Low responses for lowSlice at most, and then leaves them alone for as long. The
	// rest matters: while no processor is idle, the runtime looks at the stores' links only every 10 ms.
	lowSlice = time.Millisecond

	// lowPatience is how long a Low response may wait to begin before it is refused.
	lowPatience = time.Second
)

var tooBusy = Text(http.StatusServiceUnavailable, "live viewers come first, and this packager is busy; try again")

// deferred is a Low response to begin, or with no response a connection to send more of one to.
type deferred struct {
	to       *conn
	response Response
	since    time.Duration
}

// deliver begins a held request's response, now or in its turn.
func (l *loop) deliver(c *conn, response *Response) {
	if response.Low {
		l.deferred = append(l.deferred, deferred{c, *response, l.now})
		return
	}
	c.respond(&c.conditions, response)
	l.resume(c)
}

// resume lets a connection advance, now or in its turn.
func (l *loop) resume(c *conn) {
	switch {
	case c.phase != writing || !c.unsent.low:
		c.advance()
		l.yield()
	case !c.waiting:
		c.waiting = true
		l.deferred = append(l.deferred, deferred{to: c, since: l.now})
	}
}

// serveDeferred takes one slice of the deferred work. Call it when there is no other.
func (l *loop) serveDeferred() {
	began := timeline.Mono()
	for l.now = began; len(l.deferred) > 0 && l.now-began < lowSlice; l.now = timeline.Mono() {
		l.takeDeferred(&l.deferred[0].response)
	}
	l.restUntil = l.now + min(l.now-began, lowSlice)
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
		c.respond(&c.conditions, response)
	}
	*first, l.deferred = deferred{}, l.deferred[1:]
	c.advance()
}
