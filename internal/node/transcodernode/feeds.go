// Package transcodernode gives an encoder's transcoders their sockets, their ffmpegs and the time.
package transcodernode

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"lockstep/internal/encoder/input"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// assignEvery is how often inputs are opened and closed as channels near their starts and pass their ends,
// and how often their state is noted.
const assignEvery = 250 * time.Millisecond

// Feeds is the feeds of one encoder. They share its uploader with the synthetic encoder's channels, since a store
// takes each report as all that an encoder has to say. Methods are called with Lock held.
type Feeds struct {
	Site     outcome.Site
	Encoder  string
	Lock     sync.Locker
	Uploader *uploader.Uploader
	Log      *slog.Logger

	running    map[string]*feed // by what may not change without a new start
	inputs     input.Inputs
	maxSkew    time.Duration
	assignedAt time.Duration
}

type feed struct {
	*transcoder.Channel
	booking
	out          *uploader.Channel
	log          *slog.Logger
	stop         context.CancelFunc
	subscription *input.Subscription // nil unless it holds its input
}

// Reconfigure starts and stops feeds to match the cluster file. Their ffmpegs run until ctx ends.
func (f *Feeds) Reconfigure(ctx context.Context, c *config.Cluster) {
	before := f.running
	f.running, f.maxSkew = map[string]*feed{}, c.MaxSourceSkew
	for _, cfg := range c.Channels {
		if cfg.Feed == nil || c.EncoderOf(f.Site, cfg) != f.Encoder {
			continue
		}
		key := fmt.Sprintln(cfg.Fingerprint(), cfg.Feed.Inputs[f.Site])
		if f.running[key] = before[key]; before[key] == nil {
			f.running[key] = f.start(ctx, cfg)
		}
		f.running[key].cfg = cfg
		f.running[key].Configure(cfg, c.MaxSourceSkew, c.Tenures(f.Site, cfg))
		delete(before, key)
	}
	f.assign(timeline.Now()) // first, so that a socket which old and new feeds share stays open
	for _, gone := range before {
		gone.release()
		gone.stop()
		gone.Close()
	}
}

func (f *Feeds) start(ctx context.Context, cfg *config.Channel) *feed {
	ctx, stop := context.WithCancel(ctx)
	log, now := f.Log.With("channel", cfg.Name), timeline.Now()
	out := f.Uploader.Open(cfg)
	ch := transcoder.New(out, func(r *transcoder.Run) transcoder.Process { return Launch(ctx, f.Lock, r) }, log, now)
	return &feed{Channel: ch, booking: booking{address: cfg.Feed.Sources(f.Site)[0].Address, began: now.Wall}, out: out, log: log, stop: stop}
}

// Tick is called before each of the uploader's.
func (f *Feeds) Tick(now timeline.Instant) {
	for _, running := range f.running {
		running.Tick(now)
	}
	if now.Mono-f.assignedAt >= assignEvery {
		f.assign(now)
	}
}

// Close releases every input.
func (f *Feeds) Close() {
	for _, running := range f.running {
		running.release()
	}
	f.running = nil
}

func (f *Feeds) assign(now timeline.Instant) {
	f.assignedAt = now.Mono
	bookings := make([]*booking, 0, len(f.running))
	for _, running := range f.running {
		running.finished = running.Finished()
		bookings = append(bookings, &running.booking)
	}
	assignInputs(bookings, now.Wall, f.maxSkew)
	for _, running := range f.running {
		if running.holds && running.subscription == nil {
			f.subscribe(running)
		}
	}
	for _, running := range f.running {
		if !running.holds {
			running.release()
		}
		running.out.SetInput(running.state())
	}
}

func (f *Feeds) subscribe(to *feed) {
	to.subscription = f.inputs.Subscribe(to.address, to.log, func(p []byte) {
		f.Lock.Lock()
		defer f.Lock.Unlock()
		if to.subscription != nil {
			to.Receive(p, timeline.Now())
		}
	})
}

func (f *feed) release() {
	if f.subscription != nil {
		f.subscription.Close()
		f.subscription = nil
	}
}
