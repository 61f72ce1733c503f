// Package console is the operators' web page. It is embedded in the binary, loads nothing from
// elsewhere, and lives under a secret path, which is its credential.
package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/netutil"

	"lockstep/internal/operator/status"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	maxConnections = 64
	maxRequest     = 8 << 10 // bytes of headers, and of a body
	requestTimeout = 15 * time.Second
)

//go:embed web/*.html web/*.css web/*.js web/*.svg
var web embed.FS

// SiteControl ends and starts all the processes of a site.
type SiteControl interface {
	Running(site string) bool
	Kill(site string) error
	Start(site string) error
}

// Options say which cluster a Console shows.
type Options struct {
	Config      *config.Live
	Credentials *pki.Credentials // the operator's
	Sites       SiteControl      // nil makes the console read-only
}

// Console serves the page and its API.
type Console struct {
	Options
	secret string
	routes *http.ServeMux

	latest    shared[status.Report]
	incidents shared[status.Incidents]
}

// New returns a Console with a new secret.
func New(options Options) *Console {
	c := &Console{Options: options, secret: rand.Text(), routes: http.NewServeMux()}
	files, _ := fs.Sub(web, "web") // the name is valid
	c.routes.Handle("GET /", http.FileServerFS(files))
	c.routes.HandleFunc("GET /api/report", c.serveReport)
	c.routes.HandleFunc("GET /api/channels/{channel}", c.serveHistory)
	c.routes.HandleFunc("GET /api/incidents", c.serveIncidents)
	c.routes.HandleFunc("GET /api/channels/{channel}/incidents", c.serveChannelIncidents)
	c.routes.HandleFunc("GET /preview/{origin}/{file...}", c.servePreview)
	if options.Sites != nil {
		c.routes.HandleFunc("POST /api/sites/{site}/kill", c.onSite(options.Sites.Kill))
		c.routes.HandleFunc("POST /api/sites/{site}/start", c.onSite(options.Sites.Start))
		c.routes.HandleFunc("POST /api/channels/{channel}/drop", c.serveDrop)
	}
	return c
}

// URL returns the address to open. Whoever knows it can use the console.
func (c *Console) URL(listener net.Listener) string {
	return "http://" + listener.Addr().String() + "/" + c.secret + "/"
}

// Serve answers requests until ctx ends.
func (c *Console) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:        http.MaxBytesHandler(c, maxRequest),
		MaxHeaderBytes: maxRequest,
		ReadTimeout:    requestTimeout,
		WriteTimeout:   requestTimeout,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxConnections)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ServeHTTP admits a request by the secret that its path starts with. A cookie would not do: a
// browser sends it to every port of the host, and with forms that other pages submit.
func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	secret, _, inside := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch {
	case subtle.ConstantTimeCompare([]byte(secret), []byte(c.secret)) != 1:
		http.Error(w, "Open the whole address that `lockstep up` or `lockstep console` printed. It changes at each start.", http.StatusForbidden)
	case !inside:
		http.Redirect(w, r, "/"+c.secret+"/", http.StatusFound)
	default:
		header.Set("Content-Security-Policy", c.policy())
		http.StripPrefix("/"+c.secret, c.routes).ServeHTTP(w, r)
	}
}

// policy lets the page run only its own files, and fetch only from itself and the packagers.
func (c *Console) policy() string {
	sources := []string{"default-src 'self'; base-uri 'none'; frame-ancestors 'none'; media-src blob:; connect-src 'self'"}
	for _, p := range c.Config.Current().Packagers() {
		sources = append(sources, p.ViewerURL())
	}
	return strings.Join(sources, " ")
}
