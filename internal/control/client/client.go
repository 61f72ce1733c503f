// Package client calls the control API. It goes on to the next member when one does not answer, and repeats a change under one
// idempotency key, so that the change is made once at most.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const (
	// answerWithin is how long one member gets. It says by itself sooner that it has no quorum.
	answerWithin = api.AnswerWithin + 1500*time.Millisecond
	// wholeWithin is that for a call that carries or checks the whole plan.
	wholeWithin = 2 * time.Minute
	// connectWithin is how long a member gets to accept a connection before the others are tried first.
	connectWithin = time.Second
	maxAnswer     = 1 << 30
)

// Member is one place where the API may be.
type Member struct {
	Name string
	URL  string // with no path
	HTTP *http.Client
}

// Client is safe for concurrent use.
type Client struct {
	members []Member
	first   atomic.Int64 // the one that last answered
	// find returns the way to any store, for when the members have changed since the caller's file was written. It may be nil.
	find func(store string) (Member, bool)
}

// New returns a client that tries the members in order.
func New(members ...Member) *Client { return &Client{members: members} }

// Credentials is how a user proves who it is.
type Credentials interface {
	Client(peer string) *http.Client
}

// Of returns a client for the cluster of a file. It tries each site's member, and then one more store of each site, since the
// members may have changed since the file was written.
func Of(cluster *config.Cluster, creds Credentials) *Client {
	var first, second []Member
	at := func(s config.Store) Member { return Member{s.Name, "https://" + s.Address, creds.Client(s.Name)} }
	for _, site := range cluster.Sites {
		first = append(first, at(site.Member()))
		if successors := site.Successors(); len(successors) > 0 {
			second = append(second, at(successors[0]))
		}
	}
	c := New(append(first, second...)...)
	c.find = func(name string) (Member, bool) {
		store := cluster.Store(name)
		if store == nil {
			return Member{}, false
		}
		return at(*store), true
	}
	return c
}

// referred returns those of the named stores that are not among some members.
func (c *Client) referred(names []string, known []Member) (more []Member) {
	for _, name := range names {
		if c.find == nil || slices.ContainsFunc(known, func(m Member) bool { return m.Name == name }) {
			continue
		}
		member, found := c.find(name)
		if found {
			more = append(more, member)
		}
	}
	return more
}

// Error is an answer that is not 2xx. With no member in reach its status is 503.
type Error struct {
	Status int
	Cause  string

	members []string // see api.Failure
}

func (e *Error) Error() string { return e.Cause }

// isOfUnknownField reports whether a member of a later release might take the call.
func (e *Error) isOfUnknownField() bool {
	return e.Status == http.StatusBadRequest && strings.HasPrefix(e.Cause, "unknown field ")
}

// Exit codes of the commands that call the API. Any other failure is 1.
const (
	ExitMistake   = 2
	ExitConflict  = 3
	ExitNotFound  = 4
	ExitForbidden = 5
	ExitUnknown   = 6 // the change may or may not have been made
)

// ExitCode says to a script what kind of error this is.
func (e *Error) ExitCode() int {
	switch e.Status {
	case http.StatusBadRequest, http.StatusUnprocessableEntity, http.StatusRequestEntityTooLarge:
		return ExitMistake
	case http.StatusConflict, http.StatusPreconditionFailed:
		return ExitConflict
	case http.StatusNotFound:
		return ExitNotFound
	case http.StatusForbidden:
		return ExitForbidden
	case http.StatusServiceUnavailable:
		return ExitUnknown
	}
	return 1
}

// Mistake returns an Error for a mistake that is found before any call.
func Mistake(err error) error { return &Error{Status: http.StatusBadRequest, Cause: err.Error()} }

// NotFound is Mistake for a thing that does not exist.
func NotFound(err error) error { return &Error{Status: http.StatusNotFound, Cause: err.Error()} }

// Request is one call.
type Request struct {
	Method               string
	Path                 string // below /v1/, and escaped
	Query                url.Values
	Body                 any // as JSON, unless it is nil
	IfMatch, IfNoneMatch string
	LastBreak            string // see api.LastBreakHeader
	DryRun               bool
	// Key is the Idempotency-Key, for a caller that may itself repeat the call. Without it, each call of Do has a new one.
	Key string
	// Whole says that the call carries or checks the whole plan, and so may take long.
	Whole bool
	// Down names nodes that the caller has found not to answer. They are tried last.
	Down []string
}

// Answer is what comes with a 2xx answer's body.
type Answer struct {
	Created  bool
	ETag     string
	Forecast string // what a booking's nodes will lack
}

// Do makes a call, and decodes its answer's body into into.
func (c *Client) Do(ctx context.Context, r Request, into any) (Answer, error) {
	var body []byte
	if r.Body != nil {
		var err error
		body, err = json.Marshal(r.Body)
		if err != nil {
			return Answer{}, err
		}
	}
	key, first := cmp.Or(r.Key, rand.Text()), int(c.first.Load())
	var failures []error
	var outdated error
	var turns, last []int
	members := slices.Clone(c.members)
	for i := range c.members {
		n := (first + i) % len(c.members)
		if slices.Contains(r.Down, members[n].Name) {
			last = append(last, n)
		} else {
			turns = append(turns, n)
		}
	}
	turns = append(turns, last...)
	for i := 0; i < len(turns); i++ {
		n := turns[i]
		answer, err := members[n].doUnlessSilent(ctx, !slices.Contains(turns[:i], n), r, body, key, into)
		if errors.Is(err, errSilent) {
			turns = append(turns, n)
			continue
		}
		if errors.Is(err, errHung) { // it has the call, so this is a failure too
			turns = append(turns, n)
		}
		refusal, answered := errors.AsType[*Error](err)
		if answered && refusal.isOfUnknownField() {
			outdated = Mistake(fmt.Errorf("%s: %w; if it runs an earlier release, upgrade the stores first", members[n].Name, err))
			continue
		}
		if err == nil || answered && refusal.Status != http.StatusServiceUnavailable && refusal.Status != http.StatusTooManyRequests {
			c.first.Store(int64(n % len(c.members)))
			return answer, err
		}
		failures = append(failures, fmt.Errorf("%s: %w", members[n].Name, err))
		if answered {
			for _, member := range c.referred(refusal.members, members) {
				turns, members = slices.Insert(turns, i+1, len(members)), append(members, member)
			}
		}
		if ctx.Err() != nil {
			break
		}
	}
	if outdated != nil && !slices.ContainsFunc(failures, mayHaveActed) {
		return Answer{}, outdated
	}
	if slices.ContainsFunc(failures, mtls.IsRefusedHandshake) && !slices.ContainsFunc(failures, mayHaveActed) {
		return Answer{}, &Error{Status: http.StatusForbidden, Cause: "the members refuse this credential: its user is revoked, or it has expired or is another cluster's"}
	}
	summary := "no member could answer"
	if r.Method != http.MethodGet && !r.DryRun {
		summary += ", so the change may or may not be made"
	}
	return Answer{}, &Error{Status: http.StatusServiceUnavailable, Cause: fmt.Sprintf("%s:\n%v", summary, errors.Join(failures...))}
}

func mayHaveActed(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return !ok || failure.Op != "dial" && !mtls.IsRefusedHandshake(err)
}

func (m Member) do(ctx context.Context, r Request, body []byte, key string, into any) (Answer, error) {
	within := answerWithin
	if r.Whole {
		within = wholeWithin
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, r.Method, m.URL+api.Path+r.Path+r.query(), bytes.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	if r.Method != http.MethodGet {
		request.Header.Set("Idempotency-Key", key)
	}
	if r.LastBreak != "" {
		request.Header.Set(api.LastBreakHeader, r.LastBreak)
	}
	if r.IfMatch != "" {
		request.Header.Set("If-Match", r.IfMatch)
	}
	if r.IfNoneMatch != "" {
		request.Header.Set("If-None-Match", r.IfNoneMatch)
	}
	response, err := m.HTTP.Do(request)
	if err != nil {
		return Answer{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil {
		return Answer{}, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return Answer{response.StatusCode == http.StatusCreated, response.Header.Get("ETag"), response.Header.Get(api.ForecastHeader)}, json.Unmarshal(text, into)
	}
	var failure api.Failure
	if json.Unmarshal(text, &failure) != nil || failure.Error == "" {
		return Answer{}, fmt.Errorf("it serves no control API, and answered %s", response.Status)
	}
	return Answer{}, &Error{response.StatusCode, failure.Error, failure.Members}
}

func (r Request) query() string {
	query := url.Values{}
	for name, values := range r.Query {
		if len(values) > 0 && values[0] != "" {
			query[name] = values
		}
	}
	if r.DryRun {
		query.Set("dry_run", "true")
	}
	if len(query) == 0 {
		return ""
	}
	return "?" + query.Encode()
}
