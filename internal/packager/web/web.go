// Package web is the HTTP that viewers speak. A Handler says what a URL stands for; this package
// does the rest: parsing, HEAD, ranges, conditional requests, CORS and the limits on connections.
//
// There are two servers. Serve is an event loop for HTTP/1.1, TLS and HTTP/2, in which a held request
// costs no goroutine. ServeStandard is net/http, for systems without epoll.
// Both answer through Prepare, so they differ in nothing that a viewer can rely on.
package web

import (
	"crypto/tls"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/base/usage"
)

const maxConnections = 1 << 20

// Handler answers GET and HEAD requests, and a POST to a LicenceFile.
type Handler interface {
	// Serve must not block, and must not keep r. It returns either the response or Later, and in
	// that case calls later.Reply exactly once, from any goroutine and within a bounded time.
	Serve(r *Request, later Replier) Response
}

// Replier takes the response to a held request. Reply does not block.
type Replier interface{ Reply(Response) }

// Request is what a Handler needs to know. Path and Query are as the viewer encoded them.
type Request struct {
	Path, Query []byte
	Secret      []byte        // the header Lockstep-CDN-Secret
	Arrived     time.Duration // timeline.Mono, read after the request's last byte
	SharedFor   time.Duration // a cache will give the answer to requests that arrive this much later
	Patience    time.Duration // how long the sender waits for an answer; 0 if it has not said
	Gzip        bool          // the viewer accepts gzip
	Busy        bool          // requests are queueing for the server
	Body        string        // of a POST to a LicenceFile
	Conditions
}

// Conditions is the part of a request that shapes the reply once the response is known.
type Conditions struct {
	Method                               Method
	Range, IfRange, IfMatch, IfNoneMatch string

	visit *visit // nil without an access log
}

// Method is a request's method.
type Method uint8

// The methods that are told apart.
const (
	Get Method = iota
	Head
	Options
	Post
	Other
)

// Response is the whole of what a URL stands for. Its strings and Body must never change.
type Response struct {
	Status       int
	Type         string
	CacheControl string
	ETag         string // strong, with its quotes; may be empty
	Body         []byte
	File         *os.File // if set, the same bytes as Body; its owner may close it at any time
	Negotiated   bool     // Body depends on Accept-Encoding
	Gzipped      bool
	Low          bool // it becomes a 503 if the server lacks memory for it, or the event loop lacks spare time
}

// Later is what a Handler returns for a request that it holds.
var Later = Response{}

// IsLater reports whether r is Later.
func (r *Response) IsLater() bool { return r.Status == 0 }

// Unstorable is the Cache-Control of what no cache may keep. Some CDNs go by max-age alone.
const Unstorable = "no-store, max-age=0"

// Text returns a plain-text response that no cache may keep.
func Text(status int, message string) Response {
	return Response{Status: status, Type: "text/plain; charset=utf-8", CacheControl: Unstorable, Body: []byte(message + "\n")}
}

// Limits bounds what viewers can take from a server.
type Limits struct {
	Connections int
	Head        time.Duration // for a request's head to arrive
	Idle        time.Duration // between requests
	Stall       time.Duration // for a viewer to take more of a response
	Unsent      int           // bytes of distinct bodies kept alive by slow viewers; half as much again at worst

	// The event loop's admission control for TLS viewers.
	Share      float64       // of the processors' time; while the process uses more, no handshake begins
	Assured    int           // connections that are let in however busy the process is
	Admission  time.Duration // for a viewer to be let in; then it is refused
	Handshakes int           // under way at once in one loop
}

// DefaultLimits returns the limits that suit this process. Of the files that it may open, it leaves
// some for links, fetches and the archive.
func DefaultLimits() (Limits, error) {
	var files unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	openFiles := int(min(files.Cur, maxConnections))
	return Limits{
		Connections: max(openFiles/2, openFiles-4096),
		Head:        10 * time.Second, Idle: 75 * time.Second, Stall: 15 * time.Second,
		Unsent: 192 << 20,
		Share:  0.7, Assured: 256 * usage.Cores, Admission: 3 * time.Second, Handshakes: 128,
	}, err
}

// Stats counts what a server has done.
type Stats struct {
	Connections atomic.Int64    // open now
	Refused     atomic.Int64    // connections over the limit, or not let in at admission control
	Responses   [6]atomic.Int64 // by the status code's first digit
	Bytes       atomic.Int64    // of bodies
}

// Server is the settings of either server.
type Server struct {
	Handler Handler
	TLS     *tls.Config // nil for plain HTTP
	Limits  Limits
	Access  *AccessLog // nil for none
	Stats   Stats
}

// admit counts a new connection, unless it is one too many.
func (s *Server) admit() bool {
	if s.Stats.Connections.Add(1) <= int64(s.Limits.Connections) {
		return true
	}
	s.Stats.Connections.Add(-1)
	s.Stats.Refused.Add(1)
	return false
}

var notAllowed = Text(http.StatusMethodNotAllowed, "only GET, HEAD and OPTIONS are served")

// Dispatch answers the methods that need no Handler, and passes on the rest.
func Dispatch(h Handler, r *Request, later Replier) Response {
	switch {
	case r.Method == Options:
		return Response{Status: http.StatusNoContent}
	case r.Method == Other, r.Method == Post && !r.takesBody():
		return notAllowed
	case r.SharedFor == badlyShared:
		return badPeriod
	default:
		return h.Serve(r, later)
	}
}
