package packagernode

import (
	"context"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"lockstep/internal/archive"
	"lockstep/internal/mtls"
	"lockstep/internal/packager"
	"lockstep/internal/pki"
)

const (
	privateConnections = 1024
	privateTimeout     = 5 * time.Minute // for a whole archive object to be read
)

// Status is the answer to GET /status.
type Status struct {
	packager.Status
	Started            time.Time      `json:"started"`
	Stalled            []string       `json:"stalled,omitempty"` // the channels that fail /healthz
	Viewers            ViewerStatus   `json:"viewers"`
	Archive            archive.Status `json:"archive"`
	CertificateExpires time.Time      `json:"certificate_expires"`
	ConfigRefused      string         `json:"config_refused,omitempty"` // why the file on disk is not in use
}

// ViewerStatus is the load from viewers.
type ViewerStatus struct {
	Connections int64 `json:"connections"`
	Held        int64 `json:"held"` // requests
	CacheBytes  int64 `json:"cache_bytes"`
}

func (n *node) status() Status {
	status := Status{
		Status: n.follower.status(), Started: n.started, Stalled: n.origin.Stalled(),
		Viewers: ViewerStatus{n.viewers.Stats.Connections.Load(), n.origin.Stats.Held.Load(), n.shelf.Used()},
		Archive: n.archive.Status(), CertificateExpires: n.creds.Expires(),
	}
	if err := n.config.Refusal(); err != nil {
		status.ConfigRefused = err.Error()
	}
	return status
}

// servePrivate answers operators and other regions, over mutual TLS, until ctx ends.
func (n *node) servePrivate(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET /archive/", pki.Allow(n.archive.Handler(), pki.Packager, pki.Operator))
	mux.Handle("GET /metrics", pki.Allow(n.metrics.handler(), pki.Operator))
	mux.Handle("GET /status", pki.Allow(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, n.status()) }), pki.Operator))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		health := n.origin.Health()
		w.Header().Set("Content-Type", health.Type)
		w.WriteHeader(health.Status)
		_, _ = w.Write(health.Body)
	})
	server := mtls.Server{Credentials: n.creds, Handler: mux, Log: n.log, Timeout: privateTimeout}
	return server.Serve(ctx, netutil.LimitListener(listener, privateConnections))
}
