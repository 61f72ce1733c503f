package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const (
	rushViewers = 15_000
	rushCores   = 2
	rushLength  = 30 * time.Second
)

// rush is a crowd that is several times what the packager can carry. Each viewer follows a track at
// real size, and fetches every segment. One who is refused or fails tries again a second later.
type rush struct {
	*stage
	guide   *guide
	digests sync.Map // of each segment, as it was first seen

	listed, fetched        delays // from the slot's end
	admitted, failed, bits atomic.Int64
}

func (b *bench) rush(ctx context.Context) error {
	small := *b
	small.server = cpus{0, min(rushCores, b.server.count())}
	defer func() { b.results = small.results }()
	return small.onStage(ctx, setting{channels: segmentChannels, scale: 1}, func(s *stage) error {
		for range b.rounds {
			for _, v := range b.variants() {
				if err := s.run(ctx, v); err != nil {
					return err
				}
				if err := (&rush{stage: s, guide: newGuide(s.Config.Channels)}).measure(ctx, v.name); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (r *rush) measure(ctx context.Context, name string) error {
	dropsBefore := r.linkDrops()
	rushing, cancel := context.WithTimeout(ctx, rushLength)
	defer cancel()
	seconds, err := r.spent(ctx, r.packager, "rush "+name, func() error {
		group, rushing := errgroup.WithContext(rushing)
		for i := range rushViewers {
			group.Go(func() error { return r.keepTrying(rushing, i) })
		}
		return group.Wait()
	})
	_, peak, memoryErr := residentBytes(r.packager)
	r.results.add(name, figure{"admitted", float64(r.admitted.Load())}, figure{"then failed", float64(r.failed.Load())},
		figure{"listed ms: median", r.listed.ms(.5)}, figure{"worst", r.listed.ms(1)}, figure{"fetched ms: worst", r.fetched.ms(1)},
		figure{"link drops", float64(r.linkDrops() - dropsBefore)}, figure{"Gbit/s", float64(r.bits.Load()) / 1e9 / rushLength.Seconds()},
		figure{"cores", seconds / rushLength.Seconds()}, figure{"peak MiB", peak / (1 << 20)})
	return errors.Join(err, memoryErr)
}

func (r *rush) linkDrops() int {
	text, _ := os.ReadFile(r.packager.Log) // the process has been started, so it is there
	return strings.Count(string(text), "link down")
}

// unserved is a failure that a player would retry, as opposed to a wrong answer.
type unserved struct{ error }

func (r *rush) keepTrying(ctx context.Context, number int) error {
	for ; ctx.Err() == nil; _ = sleep(ctx, time.Second) {
		v, err := r.dial(ctx, r.self.Viewers, number)
		if err != nil {
			continue
		}
		r.admitted.Add(1)
		stop := context.AfterFunc(ctx, v.close)
		err = r.watch(v)
		stop()
		if v.close(); !errors.As(err, &unserved{}) {
			return err
		}
		if ctx.Err() == nil && r.failed.Add(1) <= 2 {
			fmt.Printf("a viewer failed: %.150v\n", err)
		}
	}
	return nil
}

// watch returns when the viewer fails. A wait that the end of the run cuts short still counts.
func (r *rush) watch(v *viewer) error {
	p := r.guide.pick(v)
	edge, err := p.poll(v)
	for n := edge + 1; err == nil; n++ {
		if n > edge {
			edge, err = p.await(v, n)
			r.listed.add(max(time.Since(p.ch.Start(n+1)), 0))
		}
		if err == nil {
			err = r.fetch(v, p.segment(n))
			r.fetched.add(time.Since(p.ch.Start(n + 1)))
		}
	}
	return err
}

func (r *rush) fetch(v *viewer, path string) error {
	body := &countingHash{Hasher: xxh3.New()}
	if status, err := v.stream(path, body); err != nil {
		return unserved{err}
	} else if status != http.StatusOK {
		return unserved{fmt.Errorf("%s: status %d", path, status)}
	}
	r.bits.Add(8 * body.size)
	if first, _ := r.digests.LoadOrStore(path, body.Sum128()); first != body.Sum128() {
		return fmt.Errorf("%s has other bytes than before", path)
	}
	return nil
}

type countingHash struct {
	*xxh3.Hasher
	size int64
}

func (h *countingHash) Write(b []byte) (int, error) {
	h.size += int64(len(b))
	return h.Hasher.Write(b)
}
