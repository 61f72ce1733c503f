package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
)

const (
	segmentChannels = 8 // at real size
	segmentViewers  = 64
)

func (b *bench) segments(ctx context.Context) error {
	return b.onStage(ctx, setting{channels: segmentChannels, scale: 1}, func(s *stage) error {
		for range b.rounds {
			var files map[string][]byte
			for _, v := range b.variants() {
				err := s.run(ctx, v)
				if err == nil {
					files, err = s.newestSegments(ctx)
				}
				if err == nil {
					err = s.readFlatOut(ctx, v.name, s.packager, s.self.Viewers, files)
				}
				if err != nil {
					return err
				}
			}
			err := s.withNginx(ctx, s.staticFiles(files, "on"), func(p *local.Process, address string) error {
				return s.readFlatOut(ctx, "nginx, static file", p, address, files)
			})
			if err == nil {
				err = s.withFloor(ctx, files, func(p *local.Process, address string) error { return s.readFlatOut(ctx, "floor", p, address, files) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// newestSegments returns every track's newest segment, by its path.
func (s *stage) newestSegments(ctx context.Context) (map[string][]byte, error) {
	files := map[string][]byte{}
	return files, s.crowd(ctx, s.self.Viewers, 1, func(v *viewer) error {
		for _, p := range newGuide(s.Config.Channels).playlists {
			edge, err := p.poll(v)
			if err != nil {
				return err
			}
			body, err := v.get(p.segment(edge))
			if err != nil {
				return err
			}
			files[p.segment(edge)] = bytes.Clone(body)
		}
		return nil
	})
}

func (s *stage) readFlatOut(ctx context.Context, name string, server *local.Process, address string, files map[string][]byte) error {
	paths, want := slices.Sorted(maps.Keys(files)), map[string]outcome.Value{}
	for path, body := range files {
		want[path] = outcome.Of(body)
	}
	var read atomic.Int64
	seconds, err := s.spent(ctx, server, "segments "+name, func() error {
		end := time.Now().Add(s.length)
		return s.crowd(ctx, address, segmentViewers, func(v *viewer) error {
			for time.Now().Before(end) {
				path := paths[v.IntN(len(paths))]
				body, err := v.get(path)
				if err != nil {
					return err
				}
				if outcome.Of(body) != want[path] {
					return fmt.Errorf("%s has other bytes than before", path)
				}
				read.Add(int64(len(body)))
			}
			return nil
		})
	})
	gigabits := float64(read.Load()) * 8 / 1e9
	s.results.add(name, figure{"Gbit/s per core", gigabits / seconds}, figure{"Gbit/s", gigabits / s.length.Seconds()})
	return err
}
