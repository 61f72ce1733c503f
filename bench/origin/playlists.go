package main

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"lockstep/internal/operator/local"
)

const (
	smallScale  = 0.01 // of the bitrate, where segments' bytes do not matter
	connections = 512  // each asks again as soon as it is answered
)

func (b *bench) playlists(ctx context.Context) error {
	return b.onStage(ctx, setting{channels: b.channels, scale: smallScale}, func(s *stage) error {
		if err := s.awaitWindow(ctx); err != nil {
			return err
		}
		for range b.rounds {
			for _, v := range b.variants() {
				if err := s.run(ctx, v); err != nil {
					return err
				}
				if err := s.pollFlatOut(ctx, v.name, newGuide(s.Config.Channels), s.packager, s.self.Viewers, true); err != nil {
					return err
				}
			}
			if err := s.pollRivals(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// awaitWindow returns once manifests have their full length.
func (s *stage) awaitWindow(ctx context.Context) error {
	ch := s.Config.Channels[0]
	return sleep(ctx, time.Until(ch.Start(ch.First+s.Config.Window))+time.Second)
}

func (s *stage) pollRivals(ctx context.Context) error {
	files := map[string][]byte{}
	err := s.crowd(ctx, s.self.Viewers, 1, func(v *viewer) error {
		for _, p := range newGuide(s.Config.Channels).playlists {
			body, err := v.get(p.path)
			if err != nil {
				return err
			}
			files[p.path] = bytes.Clone(body)
		}
		return nil
	})
	for _, peer := range []struct {
		name    string
		block   func(string) (string, error)
		forward bool
	}{
		{"nginx, static file", s.staticFiles(files, "off"), true},
		{"nginx, plain cache", s.plainCache, false},
	} {
		if inClear := s.protocol == plainHTTP; err == nil && (peer.forward || inClear) { // the cache speaks no TLS to the packager
			err = s.withNginx(ctx, peer.block, func(p *local.Process, address string) error {
				return s.pollFlatOut(ctx, peer.name, newGuide(s.Config.Channels), p, address, peer.forward)
			})
		}
	}
	if err != nil {
		return err
	}
	return s.withFloor(ctx, files, func(p *local.Process, address string) error {
		return s.pollFlatOut(ctx, "floor", newGuide(s.Config.Channels), p, address, true)
	})
}

// pollFlatOut saturates a server with polls. Only if forward is set must its answers never go back.
func (s *stage) pollFlatOut(ctx context.Context, name string, g *guide, server *local.Process, address string, forward bool) error {
	var answered atomic.Int64
	var waits *delays
	pollFor := func(length time.Duration) error {
		answered.Store(0)
		waits = &delays{}
		end := time.Now().Add(length)
		return s.crowd(ctx, address, s.pollers, func(v *viewer) (err error) {
			var own []time.Duration
			for began := time.Now(); err == nil && began.Before(end); {
				p := g.pick(v)
				if !forward {
					p.newest.Store(0)
				}
				_, err = p.poll(v)
				now := time.Now()
				own, began = append(own, now.Sub(began)), now
			}
			answered.Add(int64(len(own)))
			waits.add(own...)
			return err
		})
	}
	if err := pollFor(time.Second); err != nil { // warms the server
		return err
	}
	seconds, err := s.spent(ctx, server, "playlists "+name, func() error { return pollFor(s.length) })
	thousands := float64(answered.Load()) / 1000
	s.results.add(name, figure{"k/s per core", thousands / seconds}, figure{"k/s", thousands / s.length.Seconds()}, figure{"p99 ms", waits.ms(.99)})
	return err
}
