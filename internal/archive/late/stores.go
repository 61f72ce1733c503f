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
	// Report says what the archive has, and returns the next late copies that it has not reported.
	Report(ctx context.Context, ch *config.Channel, r wire.LateReport) ([]wire.LateCopy, error)
	// Fetch returns a late copy's bytes, unchecked.
	Fetch(ctx context.Context, ch *config.Channel, name Name, v outcome.Value) (Copy, error)
}

// Client is a Store on the network.
type Client struct {
	HTTP    *http.Client
	Address string
}

// Channels returns the names of those that have late copies which an archive has not reported.
func (c Client) Channels(ctx context.Context, archive uint64) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	err = mtls.Call(ctx, c.HTTP, http.MethodGet, fmt.Sprintf("https://%s%s?archive=%d", c.Address, wire.LatePath, archive), nil, &names)
	return names, err
}

// Report implements Store.
func (c Client) Report(ctx context.Context, ch *config.Channel, r wire.LateReport) (due []wire.LateCopy, err error) {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	err = mtls.Call(ctx, c.HTTP, http.MethodPost, "https://"+c.Address+wire.LatePath+"/"+ch.Name, body, &due)
	return due, err
}

// Fetch implements Store.
func (c Client) Fetch(ctx context.Context, ch *config.Channel, name Name, v outcome.Value) (got Copy, err error) {
	track := &ch.Tracks[name.Track]
	folder := fmt.Sprintf("https://%s/copies/%s/%s/", c.Address, ch.Name, track.Name)
	got = Copy{Name: name, Value: v}
	got.Segment, err = c.get(ctx, fmt.Sprintf("%s%d.m4s?digest=%s", folder, track.Grid.Name(name.Slot), v.Digest), int64(v.Size))
	if err != nil {
		return Copy{}, err
	}
	got.Init, err = c.get(ctx, folder+outcome.InitFile(v.Init), maxInit)
	return got, err
}

// get reads at the lowest priority: the copy is at two sites, and nobody waits for it.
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
