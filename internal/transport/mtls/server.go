// Package mtls is the HTTP that nodes and operators speak to each other, over mutual TLS.
package mtls

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/pki"
)

const (
	maxHeadBytes  = 8 << 10
	maxStreams    = 2048                   // on a Multiplexed connection; more than a store has fetches from one peer
	headTimeout   = 5 * time.Second        // also bounds the TLS handshake
	idleTimeout   = 2 * time.Minute        // longer than a client's, so that no request meets a closing connection
	lingerTimeout = 500 * time.Millisecond // for the rest of a request that has been answered
	reverifyEvery = 10 * time.Second
)

// Server answers holders of the cluster's certificates, in HTTP/1.1 unless they are Multiplexed.
// It closes a connection, even within a request, once its certificate or authority is no longer trusted.
type Server struct {
	Credentials *pki.Credentials
	Handler     http.Handler
	Log         *slog.Logger
	Timeout     time.Duration // for reading a request, and for writing its answer; 0 leaves both to the Handler

	// Guests, if set, answers those who show no certificate, and must check who they are; see TrustWhile.
	// Otherwise their handshakes fail.
	Anonymous http.Handler
	// Refused, if set, is told of each handshake that fails, and of each connection that loses its trust.
	Refused func(from net.Addr, err error)
}

// Serve answers until ctx ends, and then closes the listener and its connections.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	open := &connections{Server: s, serving: ctx}
	server := &http.Server{
		Handler: http.HandlerFunc(s.serve), MaxHeaderBytes: maxHeadBytes,
		ReadHeaderTimeout: headTimeout, IdleTimeout: idleTimeout, ReadTimeout: s.Timeout, WriteTimeout: s.Timeout,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		ErrorLog:    slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
		ConnContext: open.add, ConnState: open.changed,
	}
	defer server.Close()
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go timeline.Every(ctx, reverifyEvery, open.reverify)
	if err := server.Serve(tls.NewListener(liveCallers{listener}, s.tlsConfig())); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s Server) tlsConfig() *tls.Config {
	config := s.Credentials.ServerTLS()
	if s.Anonymous != nil {
		config.ClientAuth = tls.RequestClientCert
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := s.Credentials.Verify(state)
		if s.Anonymous != nil && len(state.PeerCertificates) == 0 || errors.Is(err, pki.ErrRevoked) {
			return nil // serve tells a revoked user so, which no alert of TLS could
		}
		return err
	}
	return config
}

func (s Server) serve(w http.ResponseWriter, r *http.Request) {
	if len(r.TLS.PeerCertificates) == 0 {
		s.Anonymous.ServeHTTP(w, r)
		return
	}
	if err := s.Credentials.CheckNotRevoked(pki.Peer(r)); err != nil {
		w.Header().Set("Connection", "close")
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusForbidden)
		Reply(w, map[string]string{"error": err.Error()}) // as the API's other refusals are
		return
	}
	if state := r.TLS; connectionOf(r).trusted.Load() == nil {
		TrustWhile(r, func() error { return s.Credentials.Verify(*state) })
	}
	// Any node may follow the plan. The refusal is one to repeat, since it may be this node that has missed a change.
	if err := s.Credentials.CheckPlanned(pki.Peer(r)); err != nil && !strings.HasPrefix(r.URL.Path, ControlPrefix) {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	s.Handler.ServeHTTP(w, r)
}

// ControlPrefix begins the paths by which nodes follow the plan.
const ControlPrefix = "/control/"
