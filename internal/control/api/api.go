// Package api is the control API: JSON over mutual TLS, at each member of the control log. openapi.yaml describes its calls.
//
// An answer is one of three. 2xx is done. 4xx is refused, and nothing has changed. 503 is unknown: the change may yet be made, and
// is safe to repeat with the same Idempotency-Key. Every answer but 503 is as if the calls of all clients, at all members, had
// run one at a time. The one exception is an extension that came too late. The cluster takes that back and answers 409; see awaitExtensions.
package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/inputs"
	"lockstep/internal/control/load"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

// Path is where a member serves the API.
const Path = "/v1/"

// Server answers the API at one member.
type Server struct {
	// AskStore, AskEnds, AskAccounts, AskHealth, Members and Relief may be set before the first call.
	AskStore    AskStore
	AskEnds     AskEnds
	AskAccounts AskAccounts
	AskHealth   AskHealth
	AskErased   AskErased
	AskRecorded AskRecorded
	// AskFingerprints is draft.AskFingerprints.
	AskFingerprints func(ctx context.Context, channels []string) map[string][]uint64
	Members         Members
	Relief          Relief
	// Loads is to be given nodes' reports. Until it has any, channels are placed by their bookings alone, and none is refused for lack of room.
	Loads *load.Tracker
	// Inputs is to be given encoders' reports of those.
	Inputs inputs.Table
	// ClusterID and History, which is raftlog.Member.View, may be set too. Without them, exports are known by their revisions alone.
	ClusterID string
	History   func(read func(*chain.History))

	state  *state.State
	log    raftlog.Log
	now    func() time.Time
	limits *limits
	turns  turns
	sweeps sweeps
	mux    *http.ServeMux
}

// New returns the API of a member whose log feeds s. Changes are judged at the time that now gives.
func New(s *state.State, log raftlog.Log, now func() time.Time) *Server {
	server := &Server{Relief: noRelief{}, Loads: load.NewTracker(s), state: s, log: log, now: now, limits: newLimits(), turns: newTurns(rand.Text()), mux: http.NewServeMux()}
	server.History = func(read func(*chain.History)) { read(&chain.History{Now: chain.Position{Revision: s.Revision()}}) }
	allowed := map[string][]string{}
	for _, r := range routes {
		server.mux.Handle(r.method+" "+r.path, server.handler(r))
		allowed[r.path] = append(allowed[r.path], r.method)
	}
	for path, methods := range allowed {
		server.mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header()["Allow"] = methods
			fail(w, failure{http.StatusMethodNotAllowed, fmt.Sprint("this path takes only ", methods)})
		})
	}
	server.mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		fail(w, failure{http.StatusNotFound, "there is no such call; GET /v1/openapi.json lists them"})
	})
	return server
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// call is one request.
type call struct {
	*Server
	ctx     context.Context
	request *http.Request
	route   route
	user    pki.Identity
	body    []byte
	// relief does nothing once the call has made its change, or if another member has passed it on.
	relief Relief
	// deadline is when the call gives up waiting for the log. Time spent on validation puts it off.
	deadline time.Time
	// conditional says that the present validation has checked the preconditions.
	conditional bool
	// hasBooked says that an earlier validation got as far as reserving room.
	hasBooked bool
}

// reply is an answer that is no error.
type reply struct {
	status   int // 0 for 200
	body     any
	etag     string
	location string // of a redirect
	stage    state.Stage
	shortage error  // that a booking will meet
	revision uint64 // of the change that the call made
	// tagWithRevision says that the ETag is the revision at which the change commits.
	tagWithRevision bool
	// unchanged says that the revision has only the call's receipt.
	unchanged bool
}

// Headers of answers.
const (
	RevisionHeader = "Lockstep-Revision"
	StageHeader    = "Lockstep-Stage"
	ForecastHeader = "Lockstep-Forecast"
)

func (s *Server) handler(r route) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		c := newCall(s, request, r)
		err := c.authorize(r.role)
		if err == nil {
			err = c.checkQuery(r)
		}
		if err != nil {
			fail(w, err)
			return
		}
		leave, err := c.admit(w, r)
		if err != nil {
			fail(w, err)
			return
		}
		defer leave()
		answer, err := c.serve()
		if c.forwardIfRelieved(w, err) {
			return
		}
		if err != nil {
			fail(w, err)
			return
		}
		answer.write(w, c.user.Role == pki.Reader, r.path == "/v1/export")
	}
}

func (c *call) serve() (reply, error) {
	takesBody := c.route.method != http.MethodDelete && c.route.path != "/v1/revocations/{name}"
	if body := string(bytes.TrimSpace(c.body)); !takesBody && !slices.Contains([]string{"", "{}", "null"}, body) {
		return reply{}, malformed("this call takes no body; its parameters are %v", c.route.parameters())
	}
	answer, err := c.route.serve(c)
	if err == nil && c.route.method == http.MethodGet {
		err = c.checkMatch(cmp.Or(answer.etag, untagged))
	}
	return answer, err
}

func (c *call) authorize(least pki.Role) error {
	err := c.user.Needs(least)
	if err != nil {
		return failure{http.StatusForbidden, err.Error()}
	}
	return c.checkNotAmong(c.state.Revoked().Value)
}

// checkNotAmong refuses a revoked user. A member may be behind, so it is asked again with each reading and change.
func (c *call) checkNotAmong(revoked []string) error {
	if config.IsRevoked(revoked, c.user.Name) {
		return failure{http.StatusForbidden, fmt.Sprintf("user %s has been revoked", c.user.Name)}
	}
	return nil
}

// checkQuery refuses a parameter that the call would ignore. A misspelt dry_run must not make a change.
func (c *call) checkQuery(r route) error {
	known := r.parameters()
	query, err := url.ParseQuery(c.request.URL.RawQuery)
	if err != nil {
		return malformed("the query cannot be read: %.200s", err)
	}
	for name, values := range query {
		if !slices.Contains(known, name) {
			return malformed("unknown parameter %.80q; this call takes %v", name, known)
		}
		if len(values) > 1 {
			return malformed("the parameter %s comes more than once", name)
		}
	}
	return nil
}

func (r reply) write(w http.ResponseWriter, hideSecrets, asTyped bool) {
	value := document.Of(r.body).Value()
	if !asTyped {
		respell(value)
	}
	if hideSecrets {
		value = document.WithText(value, config.WithoutSecrets)
	}
	if r.etag != "" {
		w.Header().Set("ETag", `"`+r.etag+`"`)
	}
	if r.location != "" {
		w.Header().Set("Location", r.location)
	}
	if r.stage != "" {
		w.Header().Set(StageHeader, string(r.stage))
	}
	if r.shortage != nil {
		w.Header().Set(ForecastHeader, r.shortage.Error())
	}
	if r.revision != 0 && !r.unchanged {
		w.Header().Set(RevisionHeader, strconv.FormatUint(r.revision, 10))
	}
	writeJSON(w, max(r.status, http.StatusOK), value)
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferWithin))
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false) // feeds' addresses have ampersands
	_ = encoder.Encode(value)    // a client that has left needs no answer
}

// Failure is the body of every answer that is not 2xx.
type Failure struct {
	Error string `json:"error"`
	// Members names the stores to ask instead. Only a store that is no member gives it.
	Members []string `json:"members,omitempty"`
}

// failure is an error with its status.
type failure struct {
	status int
	cause  string
}

func (f failure) Error() string { return f.cause }

func malformed(format string, args ...any) error {
	return failure{http.StatusBadRequest, fmt.Sprintf(format, args...)}
}

func notFound(kind document.Kind, name string) error {
	return failure{http.StatusNotFound, fmt.Sprintf("there is no %s named %.80q", kind, name)}
}

var refusalStatus = map[draft.Reason]int{
	draft.Mistake: http.StatusUnprocessableEntity, draft.Conflict: http.StatusConflict, draft.NotFound: http.StatusNotFound,
}

func fail(w http.ResponseWriter, err error) {
	status := http.StatusInternalServerError
	if f, ok := errors.AsType[failure](err); ok {
		status = f.status
	} else if refusal, ok := errors.AsType[*draft.Refusal](err); ok {
		status = refusalStatus[refusal.Reason]
	} else if errors.Is(err, draft.ErrNotSeeded) {
		status = http.StatusServiceUnavailable
	}
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, status, Failure{Error: err.Error()})
}
