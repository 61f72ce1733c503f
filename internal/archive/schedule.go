package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

const (
	// maxTurns bounds memory: a turn holds one segment at a time. It is enough for 400 channels
	// from stores that are 50 ms away.
	maxTurns = 64

	tickEvery   = 20 * time.Millisecond
	lookEvery   = 500 * time.Millisecond
	maxBackoff  = 5 * time.Second
	minTakeover = 3 * time.Second
	sweepEvery  = 5 * time.Minute
)

// placing is one packager's part in recording one channel.
type placing struct {
	owner     bool
	wait      time.Duration // from a span being settled to writing it
	patience  time.Duration // with nothing settled, before other regions are asked
	retention time.Duration
}

// place ranks the region's configured packagers for a channel by rendezvous hashing. The owner
// waits for the channel's own share of a span, which spreads a region's writes evenly over time.
// Each of the others waits half a span more than the one before, and then finds the work done,
// unless those before it are dead or stuck.
func (a *Archive) place(region config.Region, ch *config.Channel) placing {
	var names []string
	for _, p := range region.Packagers {
		names = append(names, p.Name)
	}
	rank := 0
	for ; len(names) > 0; rank++ {
		best := config.Rendezvous(ch.Name, names)
		if best == a.packager {
			break
		}
		names = slices.DeleteFunc(names, func(name string) bool { return name == best })
	}
	span := ch.Segment.Times(a.span)
	share := time.Duration(config.NameID(region.Name+"\x00"+ch.Name) % uint64(span*3/4+1))
	wait := share + time.Duration(rank)*max(span/2, minTakeover)
	return placing{owner: rank == 0, wait: wait, patience: wait + 2*span + minTakeover, retention: region.Archive.Retention}
}

// Run records every channel until ctx ends. Failures are retried for ever and shown in Status.
func (a *Archive) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { a.sweep(ctx) })

	turns := make(chan struct{}, maxTurns)
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	var cluster *config.Cluster
	for {
		if current := a.config.Current(); current != cluster {
			cluster = current
			a.follow(cluster)
		}
		region, _ := regionOf(cluster, a.packager)
		for _, ch := range cluster.Channels {
			r := a.claim(ch)
			if r == nil {
				continue
			}
			select {
			case turns <- struct{}{}:
			case <-ctx.Done():
				return
			}
			running.Go(func() {
				defer func() { <-turns }()
				a.runTurn(ctx, r, ch, a.place(region, ch))
			})
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// follow keeps one recorder for each configured channel.
func (a *Archive) follow(cluster *config.Cluster) {
	a.mu.Lock()
	defer a.mu.Unlock()
	old := maps.Clone(a.channels)
	clear(a.channels)
	for _, ch := range cluster.Channels {
		if a.channels[ch.Name] = old[ch.Name]; old[ch.Name] == nil {
			a.channels[ch.Name] = &recorder{archive: a, status: ChannelStatus{Channel: ch.Name}}
		}
	}
}

// claim returns the channel's recorder if its turn is due.
func (a *Archive) claim(ch *config.Channel) *recorder {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.channels[ch.Name]
	if r.busy || timeline.Mono() < r.due {
		return nil
	}
	r.busy = true
	return r
}

func (a *Archive) runTurn(ctx context.Context, r *recorder, ch *config.Channel, place placing) {
	more, err := r.turn(ctx, ch, place)
	// Also after a failure: deleting may be what makes room for the write.
	r.expire(ctx, ch, place)

	now := timeline.Mono()
	due := now + min(lookEvery, ch.Duration())
	status := ChannelStatus{Channel: ch.Name, Owner: place.owner, Resumed: r.resumed, Below: r.below(ch)}
	if r.readySince != 0 {
		status.waitingSince = r.readySince
		if writeAt := r.readySince + place.wait; writeAt > now {
			due = min(due, writeAt)
		}
	}
	switch {
	case err != nil && ctx.Err() == nil:
		r.failures++
		due = now + min(lookEvery<<min(r.failures-1, 8), maxBackoff)
		status.Error = err.Error()
		a.counts.failures.Add(1)
		a.complain("recording failed and is retried", fmt.Errorf("%s: %w", ch.Name, err))
	case more:
		r.failures, due = 0, now
	default:
		r.failures = 0
	}
	if r.head != nil {
		status.Until = ch.Start(r.head.To).UTC()
	}
	a.mu.Lock()
	r.busy, r.due, r.status = false, due, status
	a.mu.Unlock()
}

func (a *Archive) sweep(ctx context.Context) {
	for {
		if err := a.store.Sweep(ctx); err != nil {
			a.complain("cannot remove abandoned writes", err)
		}
		select {
		case <-time.After(sweepEvery):
		case <-ctx.Done():
			return
		}
	}
}
