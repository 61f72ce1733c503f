package source

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"lockstep/internal/mtls"
)

// Client calls a running source's control endpoint.
type Client struct {
	HTTP    *http.Client // with an operator's credential
	Address string       // host and port
}

// Inject starts a fault.
func (c Client) Inject(ctx context.Context, f Fault) (Applied, error) {
	var applied Applied
	body, err := json.Marshal(f)
	if err == nil {
		err = c.call(ctx, http.MethodPost, "/faults", body, &applied)
	}
	return applied, err
}

// Record returns the ranges that changed at or after since, which may be zero.
func (c Client) Record(ctx context.Context, since time.Time) (Record, error) {
	var record Record
	err := c.call(ctx, http.MethodGet, "/record?since="+url.QueryEscape(since.Format(time.RFC3339Nano)), nil, &record)
	return record, err
}

func (c Client) call(ctx context.Context, method, path string, body []byte, answer any) error {
	if err := mtls.Call(ctx, c.HTTP, method, "https://"+c.Address+path, body, answer); err != nil {
		return fmt.Errorf("asking the source: %w", err)
	}
	return nil
}
