package source

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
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
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.Address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return fmt.Errorf("reaching the source: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("the source answered %s: %s", response.Status, bytes.TrimSpace(reason))
	}
	return json.NewDecoder(response.Body).Decode(answer)
}
