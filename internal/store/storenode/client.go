package storenode

import (
	"context"
	"net/http"

	"lockstep/internal/config"
	"lockstep/internal/mtls"
	"lockstep/internal/pki"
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
	return c.call(ctx, http.MethodGet, "/status")
}

// Recover tells a store that forgot to stop waiting for the witnesses that it cannot reach.
func (c Client) Recover(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodPost, "/recover")
	return err
}

func (c Client) call(ctx context.Context, method, path string) (s Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	err = mtls.Call(ctx, c.http, method, "https://"+c.Address+path, nil, &s)
	return s, err
}
