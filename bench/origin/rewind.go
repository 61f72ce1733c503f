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

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	stormViewers = 8000
	stormPause   = 20 * time.Millisecond // after a 503; a player would wait the second that it is told to
	matchLength  = 6 * time.Hour
)

// storm is a kind of rewinding crowd.
type storm struct {
	name    string
	viewers int
	replay  bool
}

var storms = []storm{
	{"no rewinds", 0, false},
	// They read old segments at random, from the stores and the archive, and one in ten starts a
	// six-hour match over from any of its slots.
	{"scattered", stormViewers, false},
	// They all watch one goal again, so every request finds its segment in memory.
	{"one replay", stormViewers, true},
}

// rewind measures the viewers of the live edge during each storm.
func (b *bench) rewind(ctx context.Context) error {
	set := setting{channels: 40, scale: 0.25, age: matchLength, edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan = 6, 24*time.Second, 5
		c.Regions[0].Packagers[0].Cache = 128 << 20
	}}
	return b.onStage(ctx, set, func(s *stage) error {
		media := s.Config.Channels[0].SlotAt(time.Now()) + 1 // the slots before may be gaps
		err := sleep(ctx, s.Config.Retention)
		for i := 0; err == nil && i < b.rounds*len(storms); i++ {
			err = s.weather(ctx, storms[i%len(storms)], media)
		}
		return err
	})
}

func (s *stage) weather(ctx context.Context, st storm, media timeline.Slot) error {
	g, length := newGuide(s.Config.Channels), 2*s.length
	var (
		rewinding    errgroup.Group
		served, shed atomic.Int64
		end          = time.Now().Add(length)
	)
	rewinding.Go(func() error {
		return s.crowd(ctx, s.self.Viewers, st.viewers, func(v *viewer) error {
			for time.Now().Before(end) {
				p := g.playlists[v.IntN(len(g.playlists))]
				before := p.ch.SlotAt(time.Now()) - s.Config.Window - 2
				if st.replay {
					p, before = g.playlists[v.IntN(len(p.ch.Tracks))], media+3
				}
				if ok, err := p.rewindOnce(v, media, before, !st.replay && v.number%10 == 0); err != nil {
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
	_, err := s.spent(ctx, s.packager, st.name, func() (err error) {
		seen, err = s.followLive(ctx, g.playlists, length)
		return err
	})
	if err := errors.Join(err, rewinding.Wait()); err != nil {
		return err
	}
	s.results.add(st.name, figure{"live lag p50 ms", seen.lag.ms(.5)}, figure{"worst", seen.lag.ms(1)},
		figure{"live segment p50 ms", seen.fetch.ms(.5)}, figure{"slowest", seen.fetch.ms(1)},
		figure{"rewinds/s", float64(served.Load()) / length.Seconds()}, figure{"shed/s", float64(shed.Load()) / length.Seconds()})
	return nil
}

// rewindOnce reports whether a request was served. The only other right answer is 503.
func (p *playlist) rewindOnce(v *viewer, from, before timeline.Slot, startsOver bool) (served bool, err error) {
	target := p.segment(from + v.Int64N(before-from))
	if startsOver {
		v.headers = "Accept-Encoding: gzip\r\n"
		target = p.path + "?start=" + p.ch.Start(p.ch.First+v.Int64N(before-p.ch.First)).UTC().Format(time.RFC3339)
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
