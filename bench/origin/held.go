package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/media/timeline"
)

const (
	heldViewers  = 15_000
	perHandshake = 2500 * time.Microsecond // of one core, at the pace of the packager's door
)

// held has every viewer follow one channel, so that one slot's arrival releases them all.
func (b *bench) held(ctx context.Context) error {
	return b.onStage(ctx, setting{channels: 1, scale: smallScale}, func(s *stage) error {
		if err := s.awaitWindow(ctx); err != nil {
			return err
		}
		for range b.rounds {
			for _, v := range b.variants() {
				if err := errors.Join(s.run(ctx, v), s.holdCrowd(ctx, v.name)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (s *stage) holdCrowd(ctx context.Context, name string) error {
	g, ch := newGuide(s.Config.Channels), s.Config.Channels[0]
	idle, _, err := residentBytes(s.packager)
	if err != nil {
		return err
	}
	connected := time.Now()
	if s.protocol != plainHTTP {
		connected = connected.Add(heldViewers * perHandshake / time.Duration(s.server.count()))
	}
	from := ch.SlotAt(connected) + 1 // by its end, everyone has connected
	to := from + timeline.Slot(s.length/ch.Duration())
	answered := make([]delays, to-from) // from the slot's end
	var watching errgroup.Group
	watching.Go(func() error {
		return s.crowd(ctx, s.self.Viewers, heldViewers, func(v *viewer) error {
			p := g.pick(v)
			edge, err := p.poll(v)
			for err == nil && edge < to-1 {
				n := edge + 1
				if edge, err = p.await(v, n); n >= from {
					answered[n-from].add(time.Since(ch.Start(n + 1)))
				}
			}
			return err
		})
	})

	// Half-way through the next slot, the packager says when this one arrived. It has the same clock.
	arrived := make([]time.Duration, to-from)
	for n := from; n < to && err == nil; n++ {
		time.Sleep(time.Until(ch.Start(n + 1).Add(ch.Duration() / 2)))
		status, failure := s.status(ctx)
		if err = failure; err == nil && (status.Channels[0].Edge != n || n < to-1 && status.Viewers.Held != heldViewers) {
			err = fmt.Errorf("after slot %d the edge is %d, with %d requests held", n, status.Channels[0].Edge, status.Viewers.Held)
		} else if err == nil {
			arrived[n-from] = status.Channels[0].Lag
		}
	}
	if err := errors.Join(err, watching.Wait()); err != nil {
		return err
	}
	_, peak, err := residentBytes(s.packager)
	s.results.add(name, figure{"peak KiB each", (peak - idle) / heldViewers / 1024})
	for i := range answered {
		lag := arrived[i].Seconds() * 1000
		s.results.add(name, figure{"median ms", answered[i].ms(.5) - lag}, figure{"last ms", answered[i].ms(1) - lag})
	}
	return err
}
