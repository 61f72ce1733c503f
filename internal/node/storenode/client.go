package storenode

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// Client is an operator's view of one store.
type Client struct {
	config.Store
	http *http.Client
}

// NewClient needs an operator's credential.
func NewClient(creds *pki.Credentials, s config.Store) Client { return Client{s, creds.Client(s.Name)} }

// Status asks how the store is.
func (c Client) Status(ctx context.Context) (Status, error) {
	return c.call(ctx, http.MethodGet, "/status", nil)
}

// Recover tells a store that forgot to stop waiting for the witnesses that it cannot reach, and
// what the archives hold, which it must not decide again. The nodes in without are given up for good.
func (c Client) Recover(ctx context.Context, without []string, recorded ...store.Recorded) error {
	body, err := json.Marshal(recorded)
	if err == nil {
		_, err = c.call(ctx, http.MethodPost, "/recover?"+url.Values{"without": without}.Encode(), body)
	}
	return err
}

func (c Client) call(ctx context.Context, method, path string, body []byte) (s Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, policy.ReplyTimeout)
	defer cancel()
	err = mtls.Call(ctx, c.http, method, "https://"+c.Address+path, body, &s)
	return s, err
}
