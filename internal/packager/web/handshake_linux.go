package web

import (
	"crypto/tls"
	"errors"
	"iter"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"lockstep/internal/media/timeline"
)

const (
	// slowHandshake is how long a handshake keeps its place when all are taken and others wait.
	slowHandshake = time.Second

	// admissionRetry is how soon a loop looks again at an admission control that was shut.
	admissionRetry = 5 * time.Millisecond
)

var notSecure = Text(http.StatusBadRequest, "this address speaks HTTPS, and the request was plain HTTP")

// handshake is crypto/tls's Handshake as a coroutine. It runs only while the loop waits in resume,
// so it may touch the connection, and its stack is freed when it ends.
type handshake struct {
	resume func() (_ struct{}, paused bool)
	pause  func(struct{}) (resumed bool)
	stop   func()
	err    error
}

// knock queues a connection whose first bytes have come. Until its turn it has cost no TLS at all.
func (c *conn) knock() {
	c.phase, c.since = knocking, c.loop.now
	c.loop.knocking = append(c.loop.knocking, c)
	c.loop.admission.waiting.Add(1)
}

// answerAdmission begins handshakes, oldest first, for one slice at most. A loop that is not idle begins
// only those that are assured. It reports whether it began any.
func (l *loop) answerAdmission(idle bool) (began bool) {
	if len(l.knocking) == 0 {
		return false
	}
	for from := l.now; len(l.knocking) > 0 && l.now-from < lowSlice; l.now = timeline.Mono() {
		if !l.makeRoomForHandshake() || !l.admission.letIn(l.now, idle) {
			break
		}
		l.nextAtAdmission().beginHandshake()
		began = true
	}
	l.report()
	return began
}

// turnAway refuses those who have knocked for too long, so that they try another packager.
func (l *loop) turnAway() {
	for len(l.knocking) > 0 && l.now-l.knocking[0].since > l.server.Limits.Admission {
		l.server.Stats.Refused.Add(1)
		l.nextAtAdmission().close()
	}
}

func (l *loop) nextAtAdmission() *conn {
	c := l.knocking[0]
	l.knocking[0], l.knocking = nil, l.knocking[1:]
	l.admission.waiting.Add(-1)
	return c
}

// makeRoomForHandshake keeps viewers who stop half-way from holding admission control against the rest.
func (l *loop) makeRoomForHandshake() bool {
	most := l.server.Limits.Handshakes
	if len(l.shaking) >= most && l.now-l.shaking[0].since > slowHandshake {
		l.shaking[0].close()
	}
	return len(l.shaking) < most
}

func (c *conn) beginHandshake() {
	h := &handshake{}
	s := &session{conn: c, unread: true, limit: maxOwed, shake: h}
	s.tls = tls.Server(s, c.loop.admission.config)
	h.resume, h.stop = iter.Pull(func(pause func(struct{}) bool) {
		h.pause = pause
		h.err = s.tls.Handshake()
	})
	c.session, c.phase, c.since = s, shaking, c.loop.now
	c.loop.shaking = append(c.loop.shaking, c)
	c.advance()
}

// shake takes the handshake as far as the viewer's bytes go. It reports whether requests may follow.
func (c *conn) shake() bool {
	s, h := c.session, c.session.shake
	_, paused := h.resume()
	if s.sendOwed(); paused {
		return false
	}
	c.endHandshake()
	c.phase, c.readable, c.since = reading, true, c.loop.now
	switch notTLS, _ := errors.AsType[tls.RecordHeaderError](h.err); {
	case notTLS.Conn != nil: // crypto/tls has sent nothing, and leaves the answer to us
		c.session, c.connection = nil, "close"
		c.respond(&Conditions{}, &notSecure)
	case h.err != nil:
		c.close()
	case s.tls.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS:
		c.beginMultiplexing()
	}
	return c.phase != closed
}

func (c *conn) endHandshake() {
	c.session.shake.stop()
	c.session.shake = nil
	c.loop.shaking = slices.DeleteFunc(c.loop.shaking, func(other *conn) bool { return other == c })
}
