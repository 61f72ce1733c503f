package main

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// liveViewers is what the viewers of the live edge saw.
type liveViewers struct {
	lag   delays // from a slot's end to its playlist
	fetch delays // from there to the end of its segment
}

// followLive has one viewer follow each playlist for so long, and read every new segment.
func (s *stage) followLive(ctx context.Context, playlists []*playlist, length time.Duration) (*liveViewers, error) {
	var seen liveViewers
	end := time.Now().Add(length)
	return &seen, s.crowd(ctx, s.self.Viewers, len(playlists), func(v *viewer) error {
		p := playlists[v.number]
		edge, err := p.poll(v)
		for n := edge + 1; err == nil && p.ch.Start(n+1).Before(end); n++ {
			if _, err = p.await(v, n); err != nil {
				break
			}
			listed := time.Now()
			seen.lag.add(listed.Sub(p.ch.Start(n + 1)))
			err = p.read(v, n)
			seen.fetch.add(time.Since(listed))
		}
		return err
	})
}

func (p *playlist) read(v *viewer, n int64) error {
	body, err := v.get(p.segment(n))
	if err != nil {
		return err
	}
	return v.checkSegment(p.segment(n), body)
}

// checkSegment holds the last answer's bytes against its ETag, which is the digest that the stores decided.
func (v *viewer) checkSegment(path string, body []byte) error {
	if want := `"` + outcome.ChecksumOf(body).String() + `"`; string(v.etag) != want {
		return fmt.Errorf("%s has the digest %s and the ETag %s", path, want, v.etag)
	}
	return nil
}

// channelCost measures a packager that records every track, with one viewer for each channel.
func (b *bench) channelCost(ctx context.Context) error {
	// These viewers need little, and thousands of channels need much.
	defer func(server, cluster cpus) { b.server, b.cluster = server, cluster }(b.server, b.cluster)
	b.server.to, b.cluster.to = 2*b.server.to, b.viewers.to
	return b.onStage(ctx, setting{channels: b.channels, scale: b.scale, edit: func(c *config.Cluster) { c.ArchiveSpan = b.span }}, func(s *stage) error {
		var playlists []*playlist
		for _, p := range newGuide(s.Config.Channels).playlists {
			if p.track == &p.ch.Tracks[0] {
				playlists = append(playlists, p)
			}
		}
		// A round is one span of the archive, whose work comes in a burst.
		span := time.Duration(s.Config.ArchiveSpan) * s.Config.Channels[0].Duration()
		defer func(length time.Duration) { b.length = length }(b.length)
		b.length = span
		if err := sleep(ctx, span); err != nil {
			return err
		}
		for range b.rounds {
			var seen *liveViewers
			name := fmt.Sprint(b.channels, " channels")
			seconds, err := s.spent(ctx, s.packager, name, func() (err error) {
				began := time.Now()
				if seen, err = s.followLive(ctx, playlists, span); err != nil {
					return err
				}
				return sleep(ctx, span-time.Since(began))
			})
			if err != nil {
				return err
			}
			_, peak, err := residentBytes(s.packager)
			if err != nil {
				return err
			}
			s.results.add(name, figure{"cores", seconds / span.Seconds()}, figure{"millicores each", 1000 * seconds / span.Seconds() / float64(b.channels)},
				figure{"peak MiB", peak / (1 << 20)}, figure{"lag p50 ms", seen.lag.ms(.5)}, figure{"lag p99.9 ms", seen.lag.ms(.999)})
		}
		return nil
	})
}
