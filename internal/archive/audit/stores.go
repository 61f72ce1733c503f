package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

// errInNoStore is the word of every store, as opposed to the silence of some.
var errInNoStore = errors.New("no store has it")

// storesOf returns those that may hold a channel. The stores of other groups know nothing of it.
func storesOf(cluster *config.Cluster, ch *config.Channel) (stores []config.Store) {
	for _, name := range ch.Groups() {
		stores = append(stores, cluster.Group(name).AllStores()...)
	}
	return stores
}

// low watermarks asks each store, once, how far it has freed its channels.
type lowWatermarks struct {
	cluster  *config.Cluster
	creds    reader.Credentials
	statuses sync.Map // by store, a func() (store.Status, error)
}

// of returns the slot below which some store has left a channel to the archives. It is the channel's first
// unless one says so. The error names the stores that did not answer.
func (f *lowWatermarks) of(ctx context.Context, ch *config.Channel) (lowWatermark timeline.Slot, silent error) {
	sites, silent := f.ranked(ctx, ch)
	return sites[0], silent
}

// ofTwo is like of, for two sites. From there on, packagers count on the stores for what their archives lack.
func (f *lowWatermarks) ofTwo(ctx context.Context, ch *config.Channel) (lowWatermark timeline.Slot, silent error) {
	sites, silent := f.ranked(ctx, ch)
	return sites[1], silent
}

// ranked returns each site's low watermark, the highest first.
func (f *lowWatermarks) ranked(ctx context.Context, ch *config.Channel) (sites []timeline.Slot, silent error) {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	if ch.Archived {
		return slices.Repeat([]timeline.Slot{ch.End}, outcome.Sites), nil
	}
	sites = slices.Repeat([]timeline.Slot{ch.First}, outcome.Sites)
	for _, node := range storesOf(f.cluster, ch) {
		asking.Go(func() {
			status, err := f.statusOf(ctx, node)
			mu.Lock()
			defer mu.Unlock()
			silent = errors.Join(silent, err)
			for _, theirs := range status.Channels {
				if theirs.Name == ch.Name {
					sites[node.Site] = max(sites[node.Site], min(theirs.LowWatermark, ch.End))
				}
			}
		})
	}
	asking.Wait()
	slices.Sort(sites)
	slices.Reverse(sites)
	return sites, silent
}

func (f *lowWatermarks) statusOf(ctx context.Context, node config.Store) (store.Status, error) {
	ask, _ := f.statuses.LoadOrStore(node.Name, sync.OnceValues(func() (status store.Status, err error) {
		return status, askStore(ctx, f.creds, node, "/status", &status)
	}))
	return ask.(func() (store.Status, error))()
}

// owed returns the spans that the stores which answer cannot free yet, whichever region they wait for.
func (f *lowWatermarks) owed(ctx context.Context, g reconcile.Grid) (owed reconcile.Slots) {
	if g.Channel.Archived {
		return nil
	}
	for _, node := range storesOf(f.cluster, g.Channel) {
		status, _ := f.statusOf(ctx, node)
		for from, to := range status.Holdings[g.Channel.Name].Owed.Ranges() {
			owed = owed.Union(g.Over(from, to))
		}
	}
	return owed
}

func askStore(ctx context.Context, creds reader.Credentials, node config.Store, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	if err := mtls.Call(ctx, creds.Client(node.Name), http.MethodGet, "https://"+node.Address+path, nil, answer); err != nil {
		return fmt.Errorf("%s may hold what is missing: %w", node.Name, err)
	}
	return nil
}

func (a *audit) segmentFromStores(ctx context.Context, track int, seg object.Segment) ([]byte, error) {
	name := fmt.Sprintf("%d.m4s?digest=%s", a.ch.Tracks[track].Grid.Name(seg.Slot), seg.Digest)
	return a.fromStores(ctx, track, name, int64(seg.Size), seg.Matches)
}

func (a *audit) fromStores(ctx context.Context, track int, name string, limit int64, matches func([]byte) bool) ([]byte, error) {
	failed := errInNoStore
	for _, node := range storesOf(a.cluster, a.ch) {
		url := fmt.Sprintf("https://%s/copies/%s/%s/%s", node.Address, a.ch.Name, a.ch.Tracks[track].Name, name)
		if b, err := download(ctx, a.creds.Client(node.Name), url, limit); err != nil {
			failed = fmt.Errorf("%s may hold what is missing: %w", node.Name, err)
		} else if b != nil && matches(b) {
			return b, nil
		}
	}
	return nil, failed
}

// download returns nil if the store says that it has no such thing.
func download(ctx context.Context, client *http.Client, url string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	switch resp.StatusCode {
	case http.StatusOK:
		return io.ReadAll(io.LimitReader(resp.Body, limit))
	case http.StatusNotFound:
		return nil, nil
	}
	return nil, errors.New(resp.Status)
}
