package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

const (
	stormViewers = 8000
	stormPause   = 20 * time.Millisecond // after a 503; a player would wait the second that it is told to
	matchLength  = 6 * time.Hour
)

// rewind sets viewers who miss every cache against those of the live edge. They read old segments at
// random, from the stores and the archive, and start a six-hour match over from any of its slots.
func (b *bench) rewind(ctx context.Context) error {
	set := setting{channels: 40, scale: 0.25, age: matchLength, edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan = 6, 24*time.Second, 5
		c.Regions[0].Packagers[0].Cache = 128 << 20
	}}
	return b.onStage(ctx, set, func(s *stage) error {
		g := newGuide(s.Config.Channels)
		media := s.Config.Channels[0].SlotAt(time.Now()) + 1 // the slots before may be gaps
		if err := sleep(ctx, s.Config.Retention); err != nil {
			return err
		}
		for range b.rounds {
			for _, viewers := range []int{0, stormViewers} {
				var storm errgroup.Group
				var served, shed atomic.Int64
				length := 2 * s.length
				end := time.Now().Add(length)
				storm.Go(func() error {
					return s.crowd(ctx, s.self.Viewers, viewers, func(v *viewer) error {
						for time.Now().Before(end) {
							if ok, err := s.rewindOnce(v, g.playlists[v.IntN(len(g.playlists))], media); err != nil {
								return err
							} else if ok {
								served.Add(1)
							} else {
								shed.Add(1)
								time.Sleep(stormPause)
							}
						}
						return nil
					})
				})
				var seen *liveViewers
				name := fmt.Sprint(viewers, " rewinding")
				_, err := s.spent(ctx, s.packager, name, func() (err error) {
					seen, err = s.followLive(ctx, g.playlists, length)
					return err
				})
				if err := errors.Join(err, storm.Wait()); err != nil {
					return err
				}
				s.results.add(name, figure{"live lag p50 ms", seen.lag.ms(.5)}, figure{"worst", seen.lag.ms(1)},
					figure{"live segment p50 ms", seen.fetch.ms(.5)}, figure{"slowest", seen.fetch.ms(1)},
					figure{"rewinds/s", float64(served.Load()) / length.Seconds()}, figure{"shed/s", float64(shed.Load()) / length.Seconds()})
			}
		}
		return nil
	})
}

// rewindOnce reports whether a request was served. The only other right answer is 503.
func (s *stage) rewindOnce(v *viewer, p *playlist, media timeline.Slot) (served bool, err error) {
	behind := p.ch.SlotAt(time.Now()) - s.Config.Window - 2
	target, startsOver := p.segment(media+v.Int64N(behind-media)), v.number%10 == 0
	if startsOver {
		v.headers = "Accept-Encoding: gzip\r\n"
		target = p.path + "?start=" + p.ch.Start(p.ch.First+v.Int64N(behind-p.ch.First)).UTC().Format(time.RFC3339)
	}
	status, body, err := v.request(target)
	switch {
	case err != nil || status == http.StatusServiceUnavailable:
		return false, err
	case status != http.StatusOK:
		return false, fmt.Errorf("%s: %d %s", target, status, body)
	case !startsOver:
		return true, v.checkSegment(target, body)
	}
	inflating, err := gzip.NewReader(bytes.NewReader(body))
	if err == nil {
		body, err = io.ReadAll(inflating)
	}
	if err == nil {
		_, err = p.edgeOf(body)
	}
	return true, err
}
