package source

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"lockstep/internal/transport/mtls"
)

// Client calls a running source's control endpoint.
type Client struct {
	HTTP    *http.Client // with an operator's credential
	Address string       // host and port
}

// Inject starts a fault.
func (c Client) Inject(ctx context.Context, f Fault) (Applied, error) {
	return post[Applied](ctx, c, "/faults", f)
}

// Cue has the source signal an ad break.
func (c Client) Cue(ctx context.Context, cue Cue) (Cued, error) {
	return post[Cued](ctx, c, "/cues", cue)
}

func post[Answer any](ctx context.Context, c Client, path string, request any) (answer Answer, err error) {
	body, err := json.Marshal(request)
	if err == nil {
		err = c.call(ctx, http.MethodPost, path, body, &answer)
	}
	return answer, err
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
