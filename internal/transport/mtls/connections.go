package mtls

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
)

// connection is what the requests on one connection share.
type connection struct {
	among    *connections
	accepted net.Conn
	lean     atomic.Bool                  // AnswerAndStay has taken it from net/http
	trusted  atomic.Pointer[func() error] // nil before its first request
}

type connectionKey struct{}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

// Accepted returns the connection beneath a request's TLS, as the listener returned it.
func Accepted(r *http.Request) net.Conn { return connectionOf(r).accepted }

// TrustWhile has a request's connection closed soon after check starts to fail.
func TrustWhile(r *http.Request, check func() error) { connectionOf(r).trusted.Store(&check) }

// connections is those that a Server has open.
type connections struct {
	Server
	serving context.Context
	open    sync.Map // *connection by *tls.Conn
}

func (all *connections) add(ctx context.Context, c net.Conn) context.Context {
	added := &connection{among: all, accepted: c.(*tls.Conn).NetConn()}
	all.open.Store(c, added)
	return context.WithValue(ctx, connectionKey{}, added)
}

// changed forgets a connection that has ended. One that is hijacked is lean, or else a link, which checks its own peer.
func (all *connections) changed(c net.Conn, state http.ConnState) {
	switch state {
	case http.StateClosed:
		all.end(c)
	case http.StateHijacked:
		if known, _ := all.open.Load(c); !known.(*connection).lean.Load() {
			all.end(c)
		}
	}
}

func (all *connections) end(c net.Conn) {
	all.open.Delete(c)
	err := c.(*tls.Conn).Handshake() // it is over, so this only repeats how it went
	hungUp := errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, syscall.ECONNRESET)
	if err != nil && !hungUp && all.Refused != nil {
		all.Refused(c.RemoteAddr(), fmt.Errorf("the TLS handshake failed: %w", err))
	}
}

// reverify closes the connections that are no longer trusted. A peer connects again with what it has now.
func (all *connections) reverify() {
	for _, value := range all.open.Range {
		c := value.(*connection)
		check := c.trusted.Load()
		if check == nil {
			continue
		}
		if err := (*check)(); err != nil && c.accepted.Close() == nil && all.Refused != nil {
			all.Refused(c.accepted.RemoteAddr(), fmt.Errorf("closed a connection that is no longer trusted: %w", err))
		}
	}
}
