package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"lockstep/internal/operator/local"
)

// The viewers poll at a steady rate, so that a slower answer does not lighten the load.
const (
	pollers   = 6000
	pollEvery = 2 * time.Second
)

func (b *bench) leases(ctx context.Context) error {
	return b.onStage(ctx, setting{channels: b.channels, scale: smallScale, far: true}, func(s *stage) error {
		for range b.rounds {
			for _, v := range []variant{{name: "leases"}, noLeases} {
				err := s.run(ctx, v)
				if err == nil {
					err = s.pollSteadily(ctx, v.name, s.self.Viewers)
				}
				if err == nil {
					err = s.withNginx(ctx, s.shippedCache, func(_ *local.Process, address string) error {
						return s.pollSteadily(ctx, v.name+", nginx", address)
					})
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (s *stage) pollSteadily(ctx context.Context, name, address string) error {
	g, stores := newGuide(s.Config.Channels), s.Processes.Of("store")
	var (
		waits   delays
		watched sync.Map
		from    = time.Now().Add(pollEvery) // the first poll of each is not measured
		end     = from.Add(s.length)
		polling = make(chan error, 1)
	)
	go func() {
		polling <- s.crowd(ctx, address, pollers, func(v *viewer) (err error) {
			p := g.pick(v)
			watched.Store(p, nil)
			for due := from.Add(-time.Duration(v.Int64N(int64(pollEvery)))); err == nil && due.Before(end); due = due.Add(pollEvery) {
				time.Sleep(time.Until(due))
				began := time.Now()
				if _, err = p.poll(v); due.After(from) {
					waits.add(time.Since(began))
				}
			}
			return err
		})
	}()
	var err error
	read := func(at time.Time) [4]float64 {
		time.Sleep(time.Until(at))
		questions, questionsErr := s.metric(ctx, "questions_total")
		responses, responsesErr := s.metric(ctx, "responses_total")
		err = errors.Join(err, questionsErr, responsesErr)
		return [...]float64{questions, responses, cpuSeconds(s.packager), cpuSeconds(stores...)}
	}
	before, after := read(from), read(end)
	if err := errors.Join(err, <-polling); err != nil {
		return err
	}
	rate := func(i int) float64 { return (after[i] - before[i]) / s.length.Seconds() }
	playlists := 0.0
	for range watched.Range {
		playlists++
	}
	s.results.add(name, figure{"p50 ms", waits.ms(.5)}, figure{"p90 ms", waits.ms(.9)}, figure{"p99 ms", waits.ms(.99)},
		figure{"questions/s", rate(0)}, figure{"origin per playlist, slot", rate(1) * s.Config.Channels[0].Duration().Seconds() / playlists},
		figure{"packager cores", rate(2)}, figure{"store cores", rate(3)})
	return nil
}
