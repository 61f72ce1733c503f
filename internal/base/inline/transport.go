// Package inline makes HTTP/1.1 requests on the caller's goroutine.
//
// net/http's Transport hands each request to one goroutine and takes its answer from another, and sends the head, the body
// and each 32 KiB of it apart. On a virtual machine those wakings and packets cost more than the rest of a small
// request (journal/archive-cost.md). The formats are still net/http's own.
package inline

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/socket"
)

// Transport is an http.RoundTripper that is safe for concurrent use. It differs from net/http's in two ways.
// It hears an answer only once the body has been sent or the server has hung up. And the end of a request's context
// does not interrupt a Read of its body, so a body that can wait must go by the same context.
type Transport struct {
	like *http.Transport

	mu   sync.Mutex
	idle map[server][]*conn // the last was used last
}

type server struct {
	address string
	secure  bool
}

// Like returns a Transport with the dialer, the TLS settings, the time limits and the MaxIdleConnsPerHost of another, which must
// have them all but ResponseHeaderTimeout. Requests that go through a proxy are left to that one.
func Like(t *http.Transport) *Transport { return &Transport{like: t, idle: map[server][]*conn{}} }

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	if t.like.Proxy != nil {
		if proxy, err := t.like.Proxy(req); proxy != nil || err != nil {
			return t.like.RoundTrip(req)
		}
	}
	to := serverOf(req.URL)
	if err := context.Cause(req.Context()); err != nil {
		return unsent(req, err)
	}
	if c := t.takeIdle(to); c != nil {
		resp, err := c.exchange(req)
		// The server may have closed it for being idle just as the request left.
		if mayRepeat := req.Method == http.MethodGet && req.Body == nil; !mayRepeat || !errors.Is(err, errUnanswered) {
			return resp, err
		}
	}
	c, err := t.dial(req.Context(), to)
	if err != nil {
		return unsent(req, err)
	}
	return c.exchange(req)
}

func unsent(req *http.Request, why error) (*http.Response, error) {
	if req.Body != nil {
		_ = req.Body.Close() // it was only to be read
	}
	return nil, why
}

func serverOf(u *url.URL) server {
	to := server{u.Host, u.Scheme == "https"}
	switch {
	case u.Port() != "":
	case to.secure:
		to.address = net.JoinHostPort(u.Hostname(), "443")
	default:
		to.address = net.JoinHostPort(u.Hostname(), "80")
	}
	return to
}

func (t *Transport) dial(ctx context.Context, to server) (*conn, error) {
	dialed, err := t.like.DialContext(ctx, "tcp", to.address)
	if err != nil {
		return nil, err
	}
	plain, isWrapped := dialed.(*socket.Conn)
	if !isWrapped {
		if plain, err = socket.Wrap(dialed.(*net.TCPConn)); err != nil {
			return nil, err
		}
	}
	if !to.secure {
		return newConn(t, to, plain, plain), nil
	}
	config := t.like.TLSClientConfig.Clone()
	config.NextProtos = nil
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(to.address) // it has just been dialled
	}
	secure := tls.Client(plain, config)
	ctx, cancel := context.WithTimeout(ctx, t.like.TLSHandshakeTimeout)
	defer cancel()
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = plain.Close() // a handshake that was given up has closed it already
		return nil, err
	}
	return newConn(t, to, plain, secure), nil
}

// takeIdle returns a connection that the server is not known to have closed, or nil.
func (t *Transport) takeIdle(to server) *conn {
	for {
		t.mu.Lock()
		idle := t.idle[to]
		if len(idle) == 0 {
			t.mu.Unlock()
			return nil
		}
		c := idle[len(idle)-1]
		t.idle[to] = slices.Delete(idle, len(idle)-1, len(idle))
		t.mu.Unlock()

		if c.expiry.Stop() && !c.plain.HungUp() {
			return c
		}
		c.close()
	}
}

// keepIdle takes a connection whose last answer has been read to its end.
func (t *Transport) keepIdle(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.idle[c.to]) >= t.like.MaxIdleConnsPerHost {
		c.close()
		return
	}
	t.idle[c.to] = append(t.idle[c.to], c)
	if c.expiry == nil {
		c.expiry = time.AfterFunc(t.like.IdleConnTimeout, func() { t.expire(c) })
	} else {
		c.expiry.Reset(t.like.IdleConnTimeout)
	}
}

func (t *Transport) expire(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c.close()
	t.idle[c.to] = slices.DeleteFunc(t.idle[c.to], func(other *conn) bool { return other == c })
}
