package packagernode

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"lockstep/internal/archive"
	"lockstep/internal/archive/clipapi"
	"lockstep/internal/base/monitor"
	"lockstep/internal/base/socket"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	privateConnections = 2048
	privateTimeout     = 5 * time.Minute // for a whole archive object to be read
)

// Status is the answer to GET /status.
type Status struct {
	packager.Status
	Version            string              `json:"version"`
	Started            time.Time           `json:"started"`
	Stalled            []string            `json:"stalled,omitempty"`        // the channels whose live edge has stopped
	SecretsUnread      []string            `json:"secrets_unread,omitempty"` // why outputs' files could not be read
	Viewers            ViewerStatus        `json:"viewers"`
	Archive            archive.Status      `json:"archive"`
	CertificateExpires time.Time           `json:"certificate_expires"`
	WrappingID         uint64              `json:"wrapping_id,omitempty,string"`
	Control            *controlnode.Status `json:"control,omitempty"`
	File               config.Standing     `json:"file"`
	ConfigRefused      string              `json:"config_refused,omitempty"` // why the file on disk is not in use
}

// ViewerStatus is the load from viewers.
type ViewerStatus struct {
	Connections int64 `json:"connections"`
	Held        int64 `json:"held"` // requests
	CacheBytes  int64 `json:"cache_bytes"`
}

func (n *node) status() Status {
	status := Status{
		Status: n.checkWrapping(n.follower.status()), Version: monitor.Version(), Started: n.started, Stalled: n.origin.Stalled(), SecretsUnread: n.secrets.Troubles(),
		Viewers: ViewerStatus{n.viewers.Stats.Connections.Load(), n.origin.Stats.Held.Load(), n.reader.Used()},
		Archive: n.archive.Status(), CertificateExpires: n.creds.Expires(), File: n.config.Standing(),
		WrappingID: wrapping.IDIn(n.config.Current().Credentials),
	}
	if err := n.config.Refusal(); err != nil {
		status.ConfigRefused = err.Error()
	}
	if n.options.Control != nil {
		status.Control = new(n.options.Control.Status())
	}
	return status
}

// servePrivate answers operators, proxies and other regions, over mutual TLS, until ctx ends.
func (n *node) servePrivate(ctx context.Context, listener *socket.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET /archive/", n.forArchiveReaders(gathering(n.archive.Handler())))
	mux.Handle("GET "+manifest.RecordingsPath, pki.Allow(n.origin.Recordings(), pki.Operator))
	mux.Handle(clipapi.Pattern, n.newClipServer())
	mux.Handle(link.Path, pki.Allow(n.proxies, pki.Packager))
	channel := func(name string) *config.Channel { return n.config.Current().Channel(name) }
	mux.Handle(segments.ProxyPattern, pki.Allow(n.unlessTakenDown(n.reader.Proxies(channel)), pki.Packager))
	mux.Handle(segments.EncryptedPattern, pki.Allow(n.unlessTakenDown(n.reader.EncryptedProxies(channel, n.origin)), pki.Packager))
	mux.Handle(segments.HeldPattern, pki.Allow(n.unlessTakenDown(n.reader.Held(channel)), pki.Operator))
	mux.Handle(controlnode.Prefix, n.config.Service)
	mux.Handle("GET "+controlnode.ErasedPath, pki.Allow(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, n.archive.Erased()) }), pki.Store))
	mux.Handle("GET "+controlnode.RecordedPath, pki.Allow(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, n.archive.Recorded()) }), pki.Store))
	mux.Handle("GET /metrics", pki.Allow(n.metrics.handler(), pki.Reader))
	mux.Handle("GET /status", pki.Allow(mtls.Compressed(func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, n.status()) }), pki.Reader))
	mux.Handle("GET /incidents", pki.Allow(mtls.Compressed(n.serveIncidents), pki.Reader))
	mux.Handle("GET /incidents/starts", pki.Allow(mtls.Compressed(n.serveIncidentStarts), pki.Reader))
	mux.Handle("GET /slots/{channel}", pki.Allow(http.HandlerFunc(n.serveListings), pki.Reader))
	mux.Handle("GET /slots/{channel}/contents", pki.Allow(http.HandlerFunc(n.serveContents), pki.Reader))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		health := n.origin.Health()
		w.Header().Set("Content-Type", health.Type)
		w.WriteHeader(health.Status)
		_, _ = w.Write(health.Body)
	})
	server := mtls.Server{Credentials: n.creds, Handler: mux, Log: n.log, Timeout: privateTimeout}
	return server.Serve(ctx, listener)
}

// gathering sends a handler's answers in few system calls. A region that finds a span freed by the stores copies all of it this way.
func gathering(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 { // other requests share the connection
			handler.ServeHTTP(w, r)
			return
		}
		err := mtls.Accepted(r).(*socket.Conn).Gather(func() error {
			handler.ServeHTTP(w, r)
			return nil
		})
		if err != nil {
			panic(http.ErrAbortHandler) // closes the connection
		}
	})
}

// forArchiveReaders admits packagers and operators. Until an upgrade's import it admits stores too, since one of them makes that.
func (n *node) forArchiveReaders(archive http.Handler) http.Handler {
	usual := pki.Allow(archive, pki.Packager, pki.Operator)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pki.Peer(r).Role == pki.Store && n.options.Control != nil && n.options.Control.AwaitsImport() {
			archive.ServeHTTP(w, r)
			return
		}
		usual.ServeHTTP(w, r)
	})
}

// unlessTakenDown keeps an owner's cache from a proxy that has yet to hear of a takedown.
func (n *node) unlessTakenDown(proxies http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		slot, err := strconv.ParseInt(r.PathValue("slot"), 10, 64)
		if ch := n.config.Current().Channel(r.PathValue("channel")); err == nil && ch != nil && n.config.Takedowns().Touch(ch, slot, slot+1) {
			http.Error(w, origin.ErrTakenDown.Error(), http.StatusGone)
			return
		}
		proxies.ServeHTTP(w, r)
	})
}
