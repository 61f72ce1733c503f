// Package console is the operators' web page. It is embedded in the binary, and loads nothing from elsewhere.
//
// It is served in one of two ways. On loopback it lives under a secret path, and whoever knows that may look. For a control room
// it is served over TLS, and shows nothing before a user has signed in with their own credential (sessions.go).
// Either way it watches the cluster with its own credential (report.go), and makes each change with the user's (control.go).
// So it is the control API that checks the user's role and records their name.
package console

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/netutil"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/status"
	"lockstep/internal/packager/incident"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	maxConnections = 1024
	maxRequest     = 16 << 10 // bytes of headers, and of a body
	requestTimeout = 15 * time.Second
)

//go:embed web/*.html web/*.css web/*.js web/*.svg
var web embed.FS

// Options say which cluster a Console shows, and to whom.
type Options struct {
	Config      *config.Live
	Credentials *pki.Credentials // the console's own
	// TLS makes it a control room's console. It must have GetCertificate.
	TLS *tls.Config
	// Sites makes it the console of a cluster that this program runs. Whoever has its address may then stop sites, and
	// make changes with the console's own credential.
	Sites SiteControl
}

// Console serves the page and its API.
type Console struct {
	Options
	secret   string // the first element of every path; empty over TLS
	guest    *user  // whoever has not signed in; nil over TLS
	sessions sessions
	routes   *http.ServeMux
	nodes    func(name string) *http.Client // with the console's own credential

	latest    shared[*snapshot]
	incidents shared[status.Incidents]
	touched   *lru.Cache[string, *shared[incident.Starts]] // the channels of the incidents that were last opened
}

// New returns a Console. It refuses to serve a control room with a credential that could change anything.
func New(options Options) (*Console, error) {
	c := &Console{Options: options, routes: http.NewServeMux(), nodes: options.Credentials.Client}
	c.touched, _ = lru.New[string, *shared[incident.Starts]](openIncidents) // the size is valid
	self := c.Credentials.Identity()
	switch {
	case c.TLS == nil:
		c.secret, c.guest = rand.Text(), &user{Name: self.Name, Role: pki.Reader, creds: c.Credentials}
	case self.Role != pki.Reader:
		return nil, fmt.Errorf("a control room's console runs as a reader, and %s has the role %s: "+
			"make one with `lockstep certs user console --role reader`, and give --user console", self.Name, self.Role)
	case c.certifiedName("") == "":
		return nil, errors.New("the console's certificate has no subjectAltName, so it is good for no address")
	}
	if c.guest != nil && c.Sites != nil {
		c.guest.Role = self.Role
	}
	c.Credentials.FollowRevocations(c.Config)
	c.addRoutes()
	return c, nil
}

func (c *Console) addRoutes() {
	files, _ := fs.Sub(web, "web") // the name is valid
	c.routes.Handle("GET /", http.FileServerFS(files))
	c.routes.HandleFunc("POST /api/session", c.signIn)
	c.routes.HandleFunc("DELETE /api/session", c.signOut)
	c.routes.Handle("GET /preview/{packager}/{file...}", c.forUsers(pki.Reader, c.servePreview))
	c.routes.Handle("GET /api/channels/{channel}/clip", c.forUsers(pki.Operator, c.serveHighlight))

	api := func(pattern string, least pki.Role, serve userHandler) {
		c.routes.Handle(pattern, mtls.Compressed(c.forUsers(least, serve)))
	}
	api("GET /api/report", pki.Reader, c.serveReport)
	api("GET /api/incidents", pki.Reader, c.serveIncidents)
	api("GET /api/channels/{channel}", pki.Reader, c.serveSlots)
	api("GET /api/channels/{channel}/incidents", pki.Reader, c.serveChannelIncidents)
	for _, call := range controlCalls {
		api(call.method+" "+controlPath+call.path, call.least(), c.serveControl)
	}
	if c.Sites != nil {
		api("POST /api/sites/{site}/kill", pki.Operator, c.killSite)
		api("POST /api/sites/{site}/start", pki.Operator, c.startSite)
		api("POST /api/channels/{channel}/drop", pki.Operator, c.dropInput)
	}
}

// URL returns the address to open. On loopback, whoever knows it can use the console.
func (c *Console) URL(listener net.Listener) string {
	if c.TLS == nil {
		return "http://" + listener.Addr().String() + "/" + c.secret + "/"
	}
	host, port, _ := net.SplitHostPort(listener.Addr().String()) // a listener's address has both
	return "https://" + net.JoinHostPort(c.certifiedName(host), port) + "/"
}

// Serve answers requests until ctx ends.
func (c *Console) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:        c,
		TLSConfig:      c.TLS.Clone(),
		MaxHeaderBytes: maxRequest,
		ReadTimeout:    requestTimeout,
		WriteTimeout:   requestTimeout,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug), // anyone can fail a handshake
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	go timeline.Every(ctx, time.Minute, func() { c.sessions.endIdle(time.Now()) })
	listener = netutil.LimitListener(listener, maxConnections)
	var err error
	if c.TLS == nil {
		err = server.Serve(listener)
	} else {
		err = server.ServeTLS(listener, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// channel returns the channel in the path, or answers 404 and returns nil.
func (c *Console) channel(w http.ResponseWriter, r *http.Request) *config.Channel {
	ch := c.Config.Current().Channel(r.PathValue("channel"))
	if ch == nil {
		http.Error(w, fmt.Sprintf("there is no channel %q", r.PathValue("channel")), http.StatusNotFound)
	}
	return ch
}

func reply(w http.ResponseWriter, answer any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // the page may have gone
}
