package storenode

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/link"
	"lockstep/internal/pki"
	"lockstep/internal/socket"
	"lockstep/internal/store/ingest"
)

const (
	maxConnections = 65536
	spareFiles     = 2048 // descriptors kept for the logs and for fetches
	replyTimeout   = 10 * time.Second
	minReplyRate   = 256 << 10 // bytes a second, on top of replyTimeout
	drainTimeout   = time.Second
)

func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	allow := func(pattern string, handler http.HandlerFunc, roles ...pki.Role) {
		mux.Handle(pattern, pki.Allow(handler, roles...))
	}
	// Encoders differ on where they put a manifest, so one may stand where a track's name would.
	allow("/ingest/{channel}/{track}", n.serveIngest, pki.Encoder, pki.Operator)
	allow("/ingest/{channel}/{track}/{name...}", n.serveIngest, pki.Encoder, pki.Operator)
	allow("GET /copies/{channel}/{track}/{name}", n.serveCopy, pki.Store, pki.Packager, pki.Operator)
	allow("GET /copies/{channel}/{track}/init.mp4", n.serveInit, pki.Store, pki.Packager, pki.Operator)
	allow("GET /runs", n.serveRun, pki.Store, pki.Packager, pki.Operator)
	allow("GET /relay/{store}/copies/{channel}/{track}/{name}", n.serveRelay, pki.Packager)
	allow("GET /drafts/{channel}/{track}/{name}", n.serveDraft, pki.Store)
	allow("GET /padding/{size}", servePadding, pki.Store)
	allow("GET /status", n.serveStatus, pki.Operator, pki.Packager)
	allow("GET /slots/{channel}", n.serveSlots, pki.Operator, pki.Packager)
	allow("POST /recover", n.serveRecover, pki.Operator)
	allow("GET /metrics", n.metrics.handler.ServeHTTP, pki.Operator)
	mux.HandleFunc("GET /healthz", n.serveHealth)
	mux.Handle(link.Path, n.mesh)
	return mux
}

// listen takes as many connections as leave the store enough descriptors for its files.
func listen(address string) (*socket.Listener, error) {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	limit := int(min(files.Cur, maxConnections+spareFiles))
	return socket.Listen(address, max(limit-spareFiles, limit/2))
}

// refusal is an error with the HTTP status that reports it.
type refusal struct {
	status int
	error
}

func refuse(status int, format string, args ...any) error {
	return refusal{status, fmt.Errorf(format, args...)}
}

// fail answers with a refusal's status, or 503 for any other error, and returns that status.
func fail(w http.ResponseWriter, r *http.Request, err error) int {
	status := http.StatusServiceUnavailable
	if refused, ok := errors.AsType[refusal](err); ok {
		status = refused.status
	}
	reply(w, r, status, err.Error())
	return status
}

// reply answers at once, even while a body is still arriving, and then reads on for a moment: a
// connection closed with bytes unread is reset, and the sender might never see the answer.
func reply(w http.ResponseWriter, r *http.Request, status int, text string) {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+1))
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	_ = control.SetWriteDeadline(time.Now().Add(replyTimeout))
	w.WriteHeader(status)
	_, _ = io.WriteString(w, text+"\n")
	_ = control.Flush()
	if r.ContentLength == 0 {
		return
	}
	_ = control.SetReadDeadline(time.Now().Add(drainTimeout))
	if _, err := io.CopyN(io.Discard, r.Body, ingest.MaxCopy); err != io.EOF { //nolint:errorlint // EOF is never wrapped
		panic(http.ErrAbortHandler) // closes the connection
	}
}
