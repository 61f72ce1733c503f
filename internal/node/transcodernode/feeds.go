// Package transcodernode gives an encoder's transcoders their sockets, their ffmpegs and the time.
package transcodernode

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"lockstep/internal/encoder/input"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Feeds is the feeds of one encoder. They share its uploader with the synthetic encoder's channels, since a store
// takes each report as all that an encoder has to say. Methods are called with Lock held.
type Feeds struct {
	Site     outcome.Site
	Encoder  string
	Lock     sync.Locker
	Uploader *uploader.Uploader
	Log      *slog.Logger

	running map[string]*feed // by what may not change without a new start
}

type feed struct {
	*transcoder.Channel
	stop context.CancelFunc
}

// Reconfigure starts and stops feeds to match the cluster file. They run until ctx ends.
func (f *Feeds) Reconfigure(ctx context.Context, c *config.Cluster) {
	before := f.running
	f.running = map[string]*feed{}
	for _, cfg := range c.Channels {
		if cfg.Feed == nil || c.EncoderOf(f.Site, cfg) != f.Encoder {
			continue
		}
		key := fmt.Sprintln(cfg.Fingerprint(), cfg.Feed.Inputs[f.Site])
		if f.running[key] = before[key]; before[key] == nil {
			f.running[key] = f.start(ctx, cfg)
		}
		f.running[key].Configure(cfg, c.MaxSourceSkew, c.Tenures(f.Site, cfg))
		delete(before, key)
	}
	for _, gone := range before {
		gone.stop()
		gone.Close()
	}
}

func (f *Feeds) start(ctx context.Context, cfg *config.Channel) *feed {
	ctx, stop := context.WithCancel(ctx)
	log := f.Log.With("channel", cfg.Name)
	ch := transcoder.New(f.Uploader.Open(cfg), func(r *transcoder.Run) transcoder.Process { return Launch(ctx, f.Lock, r) }, log, timeline.Now())
	go input.Keep(ctx, cfg.Feed.Inputs[f.Site], log, func(p []byte) {
		f.Lock.Lock()
		defer f.Lock.Unlock()
		if ctx.Err() == nil {
			ch.Receive(p, timeline.Now())
		}
	})
	return &feed{ch, stop}
}

// Tick is called before each of the uploader's.
func (f *Feeds) Tick(now timeline.Instant) {
	for _, running := range f.running {
		running.Tick(now)
	}
}
