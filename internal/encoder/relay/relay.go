// Package relay is the source's way to hand one real feed to all three sites of a cluster on trial, and
// to withhold some of it. In production each site has its own path from the head end.
package relay

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"lockstep/internal/encoder/input"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Relays is one for each channel whose feed has a relay. It is safe for concurrent use.
type Relays struct {
	Log *slog.Logger

	mu      sync.Mutex
	running map[string]*relay // by channel
}

type relay struct {
	what      string // all that it was started from
	stop      context.CancelFunc
	dropUntil [outcome.Sites]time.Time
}

// Reconfigure starts and stops relays to match the cluster file. They run until ctx ends.
func (rs *Relays) Reconfigure(ctx context.Context, c *config.Cluster) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	before := rs.running
	rs.running = map[string]*relay{}
	for _, ch := range c.Channels {
		if ch.Feed == nil || ch.Feed.Relay == "" {
			continue
		}
		what := fmt.Sprintln(ch.Fingerprint(), ch.Feed.Relay, ch.Feed.Inputs)
		if r := before[ch.Name]; r != nil && r.what == what {
			rs.running[ch.Name] = r
			delete(before, ch.Name)
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		r, log := &relay{what: what, stop: stop}, rs.Log.With("channel", ch.Name)
		rs.running[ch.Name] = r
		go func() {
			if err := rs.run(ctx, r, ch, log); err != nil {
				log.Error("cannot relay the feed", "cause", err)
			}
		}()
	}
	for _, gone := range before {
		gone.stop()
	}
}

func (rs *Relays) run(ctx context.Context, r *relay, ch *config.Channel, log *slog.Logger) error {
	sites := map[outcome.Site]net.Conn{}
	for site := range outcome.Site(outcome.Sites) {
		if ch.Feed.Inputs[site] == "" {
			continue // it is the tiebreaker
		}
		conn, err := new(net.Dialer).DialContext(ctx, "udp", ch.Feed.Sources(site)[0].Address.HostPort())
		if err != nil {
			return err
		}
		defer conn.Close()
		sites[site] = conn
	}
	send := func(p []byte) {
		rs.mu.Lock()
		dropUntil, now := r.dropUntil, time.Now()
		rs.mu.Unlock()
		for datagram := range slices.Chunk(p, mpegts.Datagram) {
			for site, to := range sites {
				if !now.Before(dropUntil[site]) {
					_, _ = to.Write(datagram) // its encoder may be down
				}
			}
		}
	}
	if config.IsURL(ch.Feed.Relay) {
		input.Keep(ctx, ch.Feed.Relay, log, send)
		return nil
	}
	for ctx.Err() == nil {
		if err := play(ctx, ch, ch.FinestGrid(), send); ctx.Err() == nil {
			log.Warn("the file stopped playing, and starts again", "cause", err)
			time.Sleep(time.Second)
		}
	}
	return nil
}

// Has reports whether a channel is relayed.
func (rs *Relays) Has(channel string) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.running[channel] != nil
}

// Drop withholds a relayed channel from a site until some time.
func (rs *Relays) Drop(channel string, site outcome.Site, until time.Time) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.running[channel]; r != nil && until.After(r.dropUntil[site]) {
		r.dropUntil[site] = until
	}
}
