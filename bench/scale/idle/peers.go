package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/node/controlnode"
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
func simulate(ctx context.Context, file string, c *config.Cluster, measured config.Store, realPackager string) (*peers, error) {
	p := &peers{heard: map[string]map[string]time.Time{measured.Name: {}, realPackager: {}}, silence: map[string]time.Duration{}, first: map[string]string{}}
	var starting errgroup.Group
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
		mux := http.NewServeMux()
		mux.Handle(link.Path, mesh)
		starting.Go(func() error {
			if slices.Contains(controlnode.MembersOf(c), n.Name) {
				return serveMember(ctx, file, n, creds, mux)
			}
			return serve(ctx, n, creds, mux)
		})
	}
	return p, starting.Wait()
}

// serveMember runs a real control member in a simulated store.
func serveMember(ctx context.Context, file string, n config.Node, creds *pki.Credentials, mux *http.ServeMux) error {
	err := controlnode.Format(file, n.Name)
	if err != nil {
		return err
	}
	member, err := controlnode.Start(ctx, controlnode.Options{File: file, Role: n.Role, Name: n.Name, Log: quiet})
	if err != nil {
		return err
	}
	mux.Handle("/", member.Live().Service)
	return serve(ctx, n, creds, mux)
}

func serve(ctx context.Context, n config.Node, creds *pki.Credentials, mux *http.ServeMux) error {
	listener, err := net.Listen("tcp", n.Address)
	if err == nil {
		go func() { _ = mtls.Server{Credentials: creds, Handler: mux, Log: quiet}.Serve(ctx, listener) }()
	}
	return err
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
