package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

const (
	// controlPath is where the page finds the control API.
	controlPath = "/api/v1/"
	// controlTimeout leaves time to tell the page that the outcome is unknown.
	controlTimeout = requestTimeout - time.Second
)

type controlCall struct{ method, path string }

// showPush is the one call whose answer keeps its secrets. The page makes it only when an operator presses its button.
var showPush = controlCall{http.MethodGet, "channels/{channel}/push"}

// controlCalls are those that the page makes. No other is passed on, so not even an admin's session can change nodes or users.
var controlCalls = []controlCall{
	{http.MethodGet, "history"},
	{http.MethodGet, "ladders"},
	{http.MethodGet, "channels/{channel}"},
	{http.MethodPut, "channels/{channel}"},
	{http.MethodPatch, "channels/{channel}"},
	{http.MethodDelete, "channels/{channel}"},
	{http.MethodPost, "channels/{channel}/end"},
	showPush,
	{http.MethodGet, "channels/{channel}/blackouts"},
	{http.MethodPost, "channels/{channel}/blackouts"},
	{http.MethodDelete, "channels/{channel}/blackouts"},
	{http.MethodGet, "channels/{channel}/cues"},
	{http.MethodPost, "channels/{channel}/cues"},
	{http.MethodDelete, "channels/{channel}/cues/{event}"},
}

func (call controlCall) least() pki.Role {
	if call.method == http.MethodGet && call != showPush {
		return pki.Reader
	}
	return pki.Operator
}

// apiClient is one user's. It is kept for as long as the stores stay the same, since it remembers which member answers.
type apiClient struct {
	mu     sync.Mutex
	stores []config.Store
	client *client.Client
}

func (u *user) client(cluster *config.Cluster) *client.Client {
	u.api.mu.Lock()
	defer u.api.mu.Unlock()
	stores := cluster.Stores()
	if u.api.client == nil || !reflect.DeepEqual(stores, u.api.stores) {
		u.api.stores, u.api.client = stores, client.Of(&config.Cluster{Sites: cluster.Sites}, u.creds)
	}
	return u.api.client
}

// serveControl makes a call of the control API with the user's credential. It hides feeds' passphrases from every
// role, since a console is on screens that others see.
func (c *Console) serveControl(w http.ResponseWriter, r *http.Request, u *user) {
	request, err := controlRequest(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	request.Down = c.down()
	ctx, cancel := context.WithTimeout(r.Context(), controlTimeout)
	defer cancel()
	var body json.RawMessage
	answer, err := u.client(c.Config.Current()).Do(ctx, request, &body)
	refusal, isRefusal := errors.AsType[*client.Error](err)
	switch {
	case isRefusal:
		http.Error(w, refusal.Cause, refusal.Status)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadGateway)
	case strings.HasSuffix(r.Pattern, showPush.path):
		reply(w, body)
	default:
		if answer.ETag != "" {
			w.Header().Set("ETag", answer.ETag)
		}
		reply(w, document.WithText(document.Of(body).Value(), config.WithoutSecrets))
	}
}

func controlRequest(r *http.Request) (client.Request, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return client.Request{}, fmt.Errorf("the query cannot be read: %w", err)
	}
	request := client.Request{
		Method: r.Method, Path: strings.TrimPrefix(r.URL.EscapedPath(), controlPath), Query: query,
		IfMatch: r.Header.Get("If-Match"), IfNoneMatch: r.Header.Get("If-None-Match"), Key: r.Header.Get("Idempotency-Key"),
		LastBreak: r.Header.Get(api.LastBreakHeader),
	}
	body, err := io.ReadAll(r.Body)
	switch {
	case err != nil || len(body) > 0 && !json.Valid(body):
		return request, fmt.Errorf("expected up to %d bytes of JSON", maxRequest)
	case len(body) > 0:
		request.Body = json.RawMessage(body)
	}
	return request, nil
}
