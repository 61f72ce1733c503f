// Package transcodernode gives an encoder's transcoders their sockets, their ffmpegs and the time.
package transcodernode

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/inputs"
	"lockstep/internal/encoder/gateway"
	"lockstep/internal/encoder/input"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/gatewaynode"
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
	Tape     *tape.Tape
	Pushes   *gatewaynode.Client
	Log      *slog.Logger
	IsOld    func(store string) bool // see transcoder.Options

	running    map[uint64]*feed // by the channel's fingerprint
	inputs     input.Inputs
	ctx        context.Context // ends the fetches of pushes
	plan       *config.Cluster
	where      string // see feed
	maxSkew    time.Duration
	assignedAt time.Duration
	report     inputs.Report
}

type feed struct {
	*transcoder.Transcoder
	cfg       *config.Channel
	out       *uploader.Channel
	log       *slog.Logger
	where     string // the encoder and its host, since an address may name none
	stop      context.CancelFunc
	pushes    *gatewaynode.Client
	receivers map[config.FeedAddress]*receiver
	input     inputs.Input
}

// receiver is a feed's use of one address.
type receiver struct {
	booking
	subscription *input.Subscription // nil unless it holds the address
	key          gateway.Digest      // of the push that it fetches instead, if any
	stopFetching context.CancelFunc
}

// Reconfigure starts and stops feeds to match the cluster file. Their ffmpegs run until ctx ends.
func (f *Feeds) Reconfigure(ctx context.Context, c *config.Cluster) {
	before := f.running
	f.running, f.maxSkew = map[uint64]*feed{}, c.MaxSourceSkew
	f.ctx, f.plan = ctx, c
	f.where = c.NodeNamed(f.Encoder).Host() + ", the host of " + f.Encoder
	for _, cfg := range c.Channels {
		if cfg.Feed == nil || c.EncoderOf(f.Site, cfg) != f.Encoder {
			continue
		}
		key := cfg.Fingerprint()
		if f.running[key] = before[key]; before[key] == nil {
			f.running[key] = f.start(ctx, cfg, before)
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

// start returns the feed of a new fingerprint. If a push has started the channel, that is the one which has kept the push, taken out of before.
func (f *Feeds) start(ctx context.Context, cfg *config.Channel, before map[uint64]*feed) *feed {
	out := f.Uploader.Open(cfg)
	for key, waiting := range before {
		if waiting.input.Up && waiting.cfg.StartsAs(cfg) && waiting.AwaitsStart() {
			delete(before, key)
			waiting.out = out
			waiting.Start(cfg, out)
			return waiting
		}
	}
	ctx, stop := context.WithCancel(ctx)
	log, now := f.Log.With("channel", cfg.Name), timeline.Now()
	t := transcoder.New(transcoder.Options{
		Site: f.Site, Out: out, Tape: f.Tape, Log: log, Seed: rand.Uint32(), IsOld: f.IsOld,
		Writes:  func(v outcome.Version) bool { return f.plan.Gate.Writes(v) },
		Launch:  func(r *transcoder.Run) transcoder.Process { return Launch(ctx, f.Lock, r) },
		Examine: func(d mpegts.Doubt, answer func(bool)) { go Examine(ctx, f.Lock, log, d, answer) },
	}, now)
	return &feed{Transcoder: t, out: out, log: log, where: f.where, stop: stop, pushes: f.Pushes, receivers: map[config.FeedAddress]*receiver{}}
}

// Tick is called before each of the uploader's.
func (f *Feeds) Tick(now timeline.Instant) {
	for _, running := range f.running {
		running.Tick(now)
	}
	if now.Mono-f.assignedAt >= assignEvery {
		f.assign(now)
		if !f.Tape.State().IsZero() {
			f.Uploader.Greet(now.Mono) // so that status names the files
		}
	}
}

// Close releases every input, and saves what has come of it that is not on air.
func (f *Feeds) Close() {
	for _, running := range f.running {
		running.release()
		running.SaveInput()
	}
	f.running = nil
}

func (f *Feeds) assign(now timeline.Instant) {
	elapsed := now.Mono - f.assignedAt
	f.assignedAt, f.report = now.Mono, inputs.Report{}
	var bookings []*booking
	for _, running := range f.running {
		bookings = append(bookings, running.book(now.Wall)...)
	}
	assignInputs(bookings, now.Wall, f.maxSkew)
	f.wantPushes(now.Wall)
	for _, running := range f.running {
		for _, r := range running.receivers {
			if r.holds && r.address.Mode == config.Pushed {
				f.fetchPush(running, r)
			} else if r.holds && r.subscription == nil {
				f.subscribe(running, r)
			}
		}
	}
	for _, running := range f.running {
		wanted := running.Addresses()
		for address, r := range running.receivers {
			if !r.holds {
				r.release()
			}
			if !slices.Contains(wanted, address) {
				delete(running.receivers, address)
			}
		}
		state := running.state()
		state.OnlyThrough = f.onlyThrough(running)
		running.out.SetInput(state)
		f.noteInput(running, state, now.Wall, elapsed)
	}
}

// book returns a booking for each address that the transcoder reads. Any other loses its hold.
func (f *feed) book(now time.Time) (bookings []*booking) {
	wanted := f.Addresses()
	for _, address := range wanted {
		if f.receivers[address] == nil {
			f.receivers[address] = &receiver{booking: booking{address: address, began: now}}
		}
	}
	for address, r := range f.receivers {
		r.cfg, r.finished, r.holds = f.cfg, f.Finished(), false
		r.isStarting = f.input.Up && f.AwaitsStart()
		if slices.Contains(wanted, address) {
			bookings = append(bookings, &r.booking)
		}
	}
	return bookings
}

func (f *Feeds) subscribe(to *feed, r *receiver) {
	r.subscription = f.inputs.Subscribe(r.address, to.log, func(p []byte) {
		f.Lock.Lock()
		defer f.Lock.Unlock()
		if r.subscription != nil {
			to.Receive(r.address, p, timeline.Now())
		}
	})
}

func (f *feed) release() {
	for _, r := range f.receivers {
		r.release()
	}
}

func (r *receiver) release() {
	if r.stopFetching != nil {
		r.stopFetching()
		r.key, r.stopFetching = "", nil
	}
	if r.subscription != nil {
		r.subscription.Close()
		r.subscription = nil
	}
}
