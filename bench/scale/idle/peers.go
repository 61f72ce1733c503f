package main

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/edition"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

var quiet = slog.New(slog.DiscardHandler)

// peers is the simulated nodes, and what they have heard from the real ones.
type peers struct {
	meshes []*link.Mesh

	mu      sync.Mutex
	heard   map[string]map[string]time.Time // by real node, then by simulated one
	silence map[string]time.Duration        // the longest between a real node's envelopes to the first store that heard it
	first   map[string]string
}

// simulate runs every store but the real one, and each packager that would link to that.
func simulate(ctx context.Context, c *config.Cluster, measured config.Store, realPackager string) (*peers, error) {
	p := &peers{heard: map[string]map[string]time.Time{measured.Name: {}, realPackager: {}}, silence: map[string]time.Duration{}, first: map[string]string{}}
	for _, n := range c.Nodes() {
		dials := n.Role == "packager" && (!*grouped || slices.Contains(c.ShareOf(n.Name).Stores, measured))
		if n.Name == measured.Name || n.Name == realPackager || n.Role != "store" && !dials {
			continue
		}
		creds, err := pki.Load(c.Credentials, n.Name)
		if err != nil {
			return nil, err
		}
		mesh := link.New(creds, n.Name, func(from string, _ []byte) { p.hear(from, n.Name, !dials) }, quiet)
		if p.meshes = append(p.meshes, mesh); dials {
			mesh.Dial(map[string]string{measured.Name: measured.Address})
			continue
		}
		listener, err := net.Listen("tcp", n.Address)
		if err != nil {
			return nil, err
		}
		mux := http.NewServeMux()
		mux.Handle(link.Path, mesh)
		mux.Handle(config.ServicePath, echo(ctx, creds, measured))
		go func() { _ = mtls.Server{Credentials: creds, Handler: mux, Log: quiet}.Serve(ctx, listener) }()
	}
	return p, nil
}

// echo answers polls with the real store's own report. Once that store has polled, it polls back each
// second, since as many stores ask a store as it asks.
func echo(ctx context.Context, creds *pki.Credentials, measured config.Store) http.Handler {
	client := edition.NewClient(creds, measured.Name, measured.Address)
	var mu sync.Mutex
	var report edition.Report
	var once sync.Once
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		once.Do(func() {
			go timeline.Every(ctx, time.Second, func() {
				if got, err := client.Report(ctx); err == nil {
					mu.Lock()
					defer mu.Unlock()
					report = got
				}
			})
		})
		_, _ = io.Copy(io.Discard, r.Body)
		mu.Lock()
		defer mu.Unlock()
		mtls.Reply(w, report)
	})
}

func (p *peers) hear(from, at string, isStore bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	switch p.first[from] {
	case "":
		if isStore { // packagers get fewer heartbeats
			p.first[from] = at
		}
	case at:
		p.silence[from] = max(p.silence[from], now.Sub(p.heard[from][at]))
	}
	p.heard[from][at] = now
}

// linked counts the simulated nodes that have heard from a real one since a time.
func (p *peers) linked(name string, since time.Time) (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, at := range p.heard[name] {
		if at.After(since) {
			count++
		}
	}
	return count
}

// longestSilence returns a real node's longest since the last call.
func (p *peers) longestSilence(name string) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer delete(p.silence, name)
	return p.silence[name].Round(time.Millisecond)
}

func (p *peers) close() {
	for _, mesh := range p.meshes {
		mesh.Close()
	}
}
