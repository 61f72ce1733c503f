// Package mtls is the HTTP that nodes and operators speak to each other, over mutual TLS.
package mtls

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"lockstep/internal/pki"
)

const (
	maxHeadBytes  = 8 << 10
	maxStreams    = 2048            // on a Multiplexed connection; more than a store has fetches from one peer
	headTimeout   = 5 * time.Second // also bounds the TLS handshake
	idleTimeout   = 2 * time.Minute // longer than a client's, so that no request meets a closing connection
	reverifyEvery = 30 * time.Second
)

// Server answers holders of the cluster's certificates, in HTTP/1.1 unless they are Multiplexed.
type Server struct {
	Credentials *pki.Credentials
	Handler     http.Handler
	Log         *slog.Logger
	Timeout     time.Duration // for reading a request, and for writing its answer; 0 leaves both to the Handler
}

// Serve answers until ctx ends, and then closes the listener and its connections.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: http.HandlerFunc(s.serveVerified), MaxHeaderBytes: maxHeadBytes,
		ReadHeaderTimeout: headTimeout, IdleTimeout: idleTimeout, ReadTimeout: s.Timeout, WriteTimeout: s.Timeout,
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, &connection{accepted: c.(*tls.Conn).NetConn(), opened: time.Now()})
		},
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(listener, s.Credentials.ServerTLS())); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// serveVerified keeps a busy connection from outliving its certificate, or a retired authority.
func (s Server) serveVerified(w http.ResponseWriter, r *http.Request) {
	if c := connectionOf(r); time.Since(c.opened) > time.Duration(c.verifiedAt.Load())+reverifyEvery {
		if s.Credentials.Verify(*r.TLS) != nil {
			_ = c.accepted.Close() // the peer connects again, with the certificate that it has now
			panic(http.ErrAbortHandler)
		}
		c.verifiedAt.Store(int64(time.Since(c.opened)))
	}
	s.Handler.ServeHTTP(w, r)
}

// connection is what the requests on one connection share.
type connection struct {
	accepted   net.Conn
	opened     time.Time
	verifiedAt atomic.Int64 // since opened
}

type connectionKey struct{}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

// Accepted returns the connection beneath a request's TLS, as the listener returned it.
func Accepted(r *http.Request) net.Conn { return connectionOf(r).accepted }
