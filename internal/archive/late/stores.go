package late

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/mtls"
)

// AskEvery is how often a packager asks each store for late copies.
const AskEvery = 2 * time.Second

// Store is what a Recorder asks of one store.
type Store interface {
	// Report answers for some late copies, and returns the next for which the archive has not.
	Report(ctx context.Context, channel string, r wire.LateReport) ([]wire.LateCopy, error)
	// Fetch returns a late copy's bytes, unchecked.
	Fetch(ctx context.Context, ch *config.Channel, name Name, v outcome.Value) (Copy, error)
}

// Client is a Store on the network.
type Client struct {
	HTTP    *http.Client
	Address string
}

// Channels returns those that have late copies for which an archive has not answered.
func (c Client) Channels(ctx context.Context, archive uint64) (due []wire.LateChannel, err error) {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	err = mtls.Call(ctx, c.HTTP, http.MethodGet, fmt.Sprintf("https://%s%s?archive=%d", c.Address, wire.LatePath, archive), nil, &due)
	return due, err
}

// Report implements Store.
func (c Client) Report(ctx context.Context, channel string, r wire.LateReport) (due []wire.LateCopy, err error) {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	err = mtls.Call(ctx, c.HTTP, http.MethodPost, "https://"+c.Address+wire.LatePath+"/"+channel, body, &due)
	return due, err
}

// Fetch implements Store. It reads at the lowest priority, since no viewer waits for it.
func (c Client) Fetch(ctx context.Context, ch *config.Channel, name Name, v outcome.Value) (Copy, error) {
	b, err := c.get(ctx, fmt.Sprintf("https://%s%s/%s/%d/%d?digest=%s", c.Address, wire.LatePath, ch.Name, name.Track, name.Slot, v.Digest), maxInit+int64(v.Size))
	return split(name, v, b), err
}

func (c Client) get(ctx context.Context, url string, limit int64) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	wire.Refill.Mark(req)
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", c.Address, resp.Status)
	}
	return io.ReadAll(io.LimitReader(resp.Body, limit))
}
