package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

const (
	// turnBudget bounds memory: a turn holds one segment, or a run of small ones, and one write buffer. It allows 130 turns
	// on a 16 Mbit/s ladder, enough for 400 such channels from stores that are 80 ms away.
	turnBudget    = 256 << 20
	minTurnWeight = wire.MaxRunBytes

	maxLookEvery = 3 * time.Second
	minBackoff   = 500 * time.Millisecond
	maxBackoff   = 5 * time.Second
	minTakeover  = 3 * time.Second
	sweepEvery   = 5 * time.Minute
)

// placing is one packager's part in recording one channel.
type placing struct {
	owner     bool
	before    []config.Packager // who would write it sooner
	wait      time.Duration     // from a span being settled to writing it
	patience  time.Duration     // with nothing settled, before other regions are asked
	retention time.Duration
}

// place ranks the region's configured packagers for a channel by rendezvous hashing. The owner
// waits for the channel's own share of a span, which spreads a region's writes evenly over time.
// Each of the others waits half a span more than the one before, and then finds the work done,
// or else considers taking it over.
func (a *Archive) place(region config.Region, ch *config.Channel) placing {
	var names []string
	for _, p := range region.Packagers {
		names = append(names, p.Name)
	}
	var before []config.Packager
	for len(names) > 0 {
		best := config.Rendezvous(ch.Name, names)
		if best == a.packager {
			break
		}
		before = append(before, region.Packagers[slices.IndexFunc(region.Packagers, func(p config.Packager) bool { return p.Name == best })])
		names = slices.DeleteFunc(names, func(name string) bool { return name == best })
	}
	span := ch.Segment.Times(a.span)
	share := time.Duration(config.NameID(region.Name+"\x00"+ch.Name) % uint64(span*3/4+1))
	wait := share + time.Duration(len(before))*max(span/2, minTakeover)
	return placing{owner: len(before) == 0, before: before, wait: wait, patience: wait + 2*span + minTakeover, retention: region.Archive.Retention}
}

// Run records every channel until ctx ends. Failures are retried for ever and shown in Status.
func (a *Archive) Run(ctx context.Context) {
	changed := make(chan struct{}, 1)
	a.config.OnChange(func(*config.Cluster) {
		select {
		case changed <- struct{}{}:
		default:
		}
	})
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { a.sweep(ctx) })
	for {
		for _, r := range a.follow(a.config.Current()) {
			running.Go(func() { r.run(ctx) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// assignment is what the configuration asks of a recorder.
type assignment struct {
	ch    *config.Channel
	place placing
}

// follow takes up a configuration, and returns the recorders of its new channels.
func (a *Archive) follow(cluster *config.Cluster) (added []*recorder) {
	a.meetRegions(cluster)
	region, _ := regionOf(cluster, a.packager)
	a.mu.Lock()
	old := a.channels
	a.mu.Unlock()

	channels := make(map[string]*recorder, len(cluster.Channels))
	for _, ch := range cluster.Channels {
		r := old[ch.Name]
		if r == nil {
			r = &recorder{archive: a, status: ChannelStatus{Channel: ch.Name}}
			added = append(added, r)
		}
		r.assigned.Store(&assignment{ch, a.place(region, ch)})
		channels[ch.Name] = r
	}
	for name, r := range old {
		if channels[name] == nil {
			r.assigned.Store(nil)
		}
	}
	a.mu.Lock()
	a.channels = channels
	a.mu.Unlock()
	return added
}

// run takes the channel's turns until it leaves the configuration.
func (r *recorder) run(ctx context.Context) {
	defer r.archive.pace.claim(&r.paced, 0)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		job := r.assigned.Load()
		if job == nil {
			return
		}
		weight := turnWeight(job.ch)
		r.turnBegan.Store(int64(timeline.Mono()))
		if r.archive.turns.Acquire(ctx, weight) != nil {
			return
		}
		more, err := r.turn(ctx, job.ch, job.place)
		// Also after a failure: deleting may be what makes room for the write.
		r.expire(ctx, job.ch, job.place)
		r.archive.turns.Release(weight)
		if ctx.Err() != nil {
			return
		}
		r.report(job, err)
		timer.Reset(r.pause(job, more, err))
	}
}

// turnWeight is the size of the channel's largest segment.
func turnWeight(ch *config.Channel) int64 {
	weight := int64(minTurnWeight)
	for _, t := range ch.Tracks {
		weight = max(weight, int64(float64(t.Bitrate)/8*ch.Duration().Seconds()))
	}
	return min(weight, turnBudget)
}

// pause returns how long the recorder rests after a turn.
func (r *recorder) pause(job *assignment, more bool, err error) time.Duration {
	if err != nil {
		r.failures++
		longest := maxBackoff
		if !job.place.owner && !r.wroteHead { // all who only look on would add to an overload
			longest = max(longest, job.ch.Segment.Times(r.archive.span))
		}
		backoff := min(minBackoff<<min(r.failures-1, 8), longest)
		return backoff/2 + rand.N(backoff/2) // so that channels do not all come back at once
	}
	r.failures = 0
	if more {
		return 0
	}
	look := min(job.ch.Segment.Times(r.archive.span)/10, maxLookEvery)
	if left := r.readySince + job.place.wait - timeline.Mono(); r.readySince != 0 && left > 0 {
		return min(look, left)
	}
	return look
}

func (r *recorder) report(job *assignment, err error) {
	a, ch := r.archive, job.ch
	status := ChannelStatus{Channel: ch.Name, Owner: job.place.owner, Resumed: r.resumed, Below: r.below(ch)}
	if r.readySince != 0 {
		status.dueAt = r.readySince + job.place.wait
	}
	if r.head != nil {
		status.Until = ch.Start(r.head.To).UTC()
	}
	if err != nil {
		status.Error = err.Error()
		a.counts.failures.Add(1)
		a.complain("recording failed and is retried", fmt.Errorf("%s: %w", ch.Name, err))
	}
	load := 0.0
	if job.place.owner || r.wroteHead {
		load = float64(len(ch.Tracks)) / ch.Duration().Seconds()
	}
	a.pace.claim(&r.paced, load)

	a.mu.Lock()
	defer a.mu.Unlock()
	r.status = status
	now := timeline.Mono()
	if took := now - time.Duration(r.turnBegan.Swap(0)); job.place.owner && (err != nil || took > ch.Segment.Times(a.span)) {
		a.troubledAt = now
	}
	if status.Until.After(a.newest) {
		a.newest = status.Until
	}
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
