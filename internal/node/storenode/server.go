package storenode

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/base/socket"
	"lockstep/internal/control/api"
	"lockstep/internal/ingest"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/stripe"
	"lockstep/internal/transport/trunk"
	"lockstep/internal/transport/uploads"
)

const (
	maxConnections = 65536
	spareFiles     = 2048 // descriptors kept for the logs and for fetches
)

func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	allow := func(pattern string, handler http.HandlerFunc, roles ...pki.Role) {
		mux.Handle(pattern, pki.Allow(handler, roles...))
	}
	allow("POST "+wire.ProgressReportsPath, n.serveProgressReports, pki.Encoder)
	allow("POST "+uploads.Path, n.serveUploads, pki.Encoder)
	allow("GET /copies/{channel}/{track}/part/{name}", n.serveCopy, pki.Operator)
	allow("GET /copies/{channel}/{track}/{name}", n.serveSegment, pki.Store, pki.Packager, pki.Operator)
	allow("GET "+handoverPrefix+"{channel}/{track}", n.describeRun, pki.Store)
	allow("PUT "+handoverPrefix+"{channel}/{track}", n.serveHandover, pki.Store)
	allow("GET /runs", n.serveRun, pki.Store, pki.Packager, pki.Operator)
	allow("GET /relay/{store}/copies/{channel}/{track}/{name}", n.serveRelay, pki.Packager)
	allow("POST "+trunk.Path, n.serveTrunk, pki.Store)
	allow("GET "+stripe.Path, n.links.ServeHTTP, pki.Store, pki.Packager)
	allow("GET /status", n.serveStatus, pki.Reader, pki.Packager, pki.Store)
	allow("POST "+controlnode.EndsPath, n.serveEnds, pki.Store)
	allow("POST "+controlnode.AccountsPath, n.serveAccounts, pki.Store)
	allow("GET "+controlnode.SourceTimesPath, n.serveSourceTimes, pki.Store)
	allow("GET /slots/{channel}", n.serveSlots, pki.Reader, pki.Packager)
	allow("GET /incidents", n.serveIncidents, pki.Reader)
	allow("GET /incidents/starts", n.serveIncidentStarts, pki.Reader)
	allow("POST "+RehearsalPath, n.serveRehearsal, pki.Reader)
	allow("POST /recover", n.serveRecover, pki.Admin)
	allow("POST "+recordsPath, n.serveRecords, pki.Admin)
	allow("GET /metrics", n.metrics.handler.ServeHTTP, pki.Reader)
	allow("GET "+wire.LatePath, n.serveLateChannels, pki.Packager)
	allow("POST "+wire.LatePath+"/{channel}", n.serveLateCopies, pki.Packager)
	allow("GET "+wire.LatePath+"/{channel}/{track}/{slot}", n.serveLateMedia, pki.Packager)
	mux.HandleFunc("GET /healthz", n.serveHealth)
	for _, prefix := range []string{controlnode.Prefix, controlnode.PredecessorPrefix, api.Path} {
		mux.Handle(prefix, n.config.Service)
	}
	mux.Handle(link.Path, n.mesh)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, ingestPrefix) {
			n.serveIngest(w, r) // the mux would redirect a path with two slashes, and encoders do not follow
		} else {
			mux.ServeHTTP(w, r)
		}
	})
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

// statusOf returns a refusal's status, 503 for any other error, and 200 for none.
func statusOf(err error) int {
	if refused, ok := errors.AsType[refusal](err); ok {
		return refused.status
	} else if err != nil {
		return http.StatusServiceUnavailable
	}
	return http.StatusOK
}

// fail answers with an error, and returns its status.
func fail(w http.ResponseWriter, r *http.Request, err error) int {
	reply(w, r, statusOf(err), err.Error())
	return statusOf(err)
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
	_ = control.SetWriteDeadline(time.Now().Add(policy.ReplyTimeout))
	w.WriteHeader(status)
	_, _ = io.WriteString(w, text+"\n")
	_ = control.Flush()
	if r.ContentLength == 0 {
		return
	}
	_ = control.SetReadDeadline(time.Now().Add(policy.DrainTimeout))
	if _, err := io.CopyN(io.Discard, r.Body, ingest.MaxCopy); err != io.EOF { //nolint:errorlint // EOF is never wrapped
		panic(http.ErrAbortHandler) // closes the connection
	}
}
