package mtls

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// maxUnread is how much of a body that its handler left is read, so that the connection can be used again.
const maxUnread = 256 << 10

// AnswerAndStay answers, with a status alone, a request whose body has been read to its end. It then serves the
// connection's further requests itself, and returns when there are no more. The handler must hold nothing by then.
//
// It is for connections that bring many small requests. For each one, net/http starts a goroutine to watch for the
// client's leaving, and stops it again, which is about 6% of a small upload (journal/store-bytes.md).
// So from here on a request's context ends only with the server, and a connection cannot be hijacked.
func AnswerAndStay(w http.ResponseWriter, r *http.Request, status int) {
	if _, already := w.(*answer); already || r.Close || r.Proto != "HTTP/1.1" {
		w.WriteHeader(status)
		return
	}
	c, header := connectionOf(r), w.Header().Clone()
	c.lean.Store(true)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler) // the connection has failed
	}
	all := c.among
	defer all.end(conn)
	defer conn.Close()
	defer context.AfterFunc(all.serving, func() { _ = c.accepted.Close() })()

	early, _ := buffered.Peek(buffered.Reader.Buffered())
	l := &lean{conn: conn, state: r.TLS, from: r.RemoteAddr, ctx: context.WithValue(all.serving, connectionKey{}, c)}
	l.source = io.LimitedReader{R: io.MultiReader(bytes.NewReader(bytes.Clone(early)), conn)}
	l.in = bufio.NewReader(&l.source)
	l.answer = answer{Conn: conn, header: header, status: status}
	for again := l.answer.finish() == nil; again; {
		again = l.serveNext(all.serve)
	}
}

// lean is a connection that net/http has given up.
type lean struct {
	conn  net.Conn
	state *tls.ConnectionState
	from  string
	ctx   context.Context

	source io.LimitedReader // limited only within a head
	in     *bufio.Reader
	answer answer
	body   body
}

// serveNext waits for a request and answers it. It reports whether another may follow.
func (l *lean) serveNext(serve http.HandlerFunc) bool {
	w := &l.answer
	w.reset()
	r, err := l.readHead()
	if refused, ok := errors.AsType[badHead](err); ok {
		w.last = true
		http.Error(w, refused.reason, refused.status)
		_ = w.finish()
		l.linger()
	}
	if err != nil {
		return false
	}
	w.last, w.headOnly = r.Close || r.ProtoMinor == 0, r.Method == http.MethodHead
	w.awaited = r.Header.Get("Expect") != "" && r.ProtoMinor > 0 && r.ContentLength != 0
	l.body = body{from: r.Body, answer: w, ended: r.ContentLength == 0}
	r.Body, r.TLS, r.RemoteAddr = &l.body, l.state, l.from
	serve(w, r.WithContext(l.ctx))
	return w.finish() == nil && (l.body.ended || l.linger()) && !w.last
}

// linger reads on for a moment, since a connection that is closed with bytes unread is reset, and the client might
// never see its answer. It reports whether the last request's body has come to its end.
func (l *lean) linger() bool {
	var rest io.Reader = &l.body
	if l.body.from == nil {
		rest = l.conn
	}
	_ = l.conn.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, err := io.CopyN(io.Discard, rest, maxUnread)
	return errors.Is(err, io.EOF)
}

// badHead is a request that no handler gets to see.
type badHead struct {
	status int
	reason string
}

func (b badHead) Error() string { return b.reason }

func (l *lean) readHead() (*http.Request, error) {
	l.body, l.source.N = body{}, maxHeadBytes+int64(l.in.Size())
	_ = l.conn.SetReadDeadline(time.Now().Add(idleTimeout))
	for { // RFC 9112 asks servers to skip empty lines here
		first, err := l.in.ReadByte()
		if err != nil {
			return nil, err
		}
		if first != '\r' && first != '\n' {
			_ = l.in.UnreadByte() // cannot fail after a read
			break
		}
	}
	_ = l.conn.SetReadDeadline(time.Now().Add(headTimeout))
	r, err := http.ReadRequest(l.in)
	_, broke := errors.AsType[*net.OpError](err)
	switch {
	case err != nil && l.source.N == 0:
		return nil, badHead{http.StatusRequestHeaderFieldsTooLarge, "the request's head is too large"}
	case broke, errors.Is(err, io.ErrUnexpectedEOF):
		return nil, err
	case err != nil:
		return nil, badHead{http.StatusBadRequest, err.Error()}
	case r.ProtoMajor != 1:
		return nil, badHead{http.StatusHTTPVersionNotSupported, "expected HTTP/1.1"}
	}
	for name := range r.Header {
		if strings.Contains(name, " ") { // ReadRequest lets these through, and one may be a length
			return nil, badHead{http.StatusBadRequest, "a header's name has a space"}
		}
	}
	if expect := r.Header.Get("Expect"); expect != "" && !strings.EqualFold(expect, "100-continue") {
		return nil, badHead{http.StatusExpectationFailed, "the only expectation that is understood is 100-continue"}
	}
	l.source.N = 1<<63 - 1
	_ = l.conn.SetReadDeadline(time.Time{})
	return r, nil
}

// body is a request's, and invites a client that waits for that to send it.
type body struct {
	from   io.Reader
	answer *answer
	ended  bool
}

func (b *body) Read(p []byte) (int, error) {
	if err := b.answer.invite(); err != nil {
		return 0, err
	}
	n, err := b.from.Read(p)
	b.ended = b.ended || errors.Is(err, io.EOF)
	return n, err
}

func (*body) Close() error { return nil }
