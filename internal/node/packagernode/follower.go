package packagernode

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager"
)

// askSpacing is the least time between two rounds of questions, so that a storm of viewers costs the
// stores a bounded number of messages.
const askSpacing = 2 * time.Millisecond

// A packager whose ticks wait for overloadDelay on average is short of processors, for overloadLasts.
const overloadDelay, overloadLasts = 50 * time.Millisecond, time.Second

// follower makes the core safe for concurrent use, and gives it its ticks.
type follower struct {
	refused         atomic.Int64 // envelopes
	overloadedUntil atomic.Int64 // by timeline.Mono
	overdue         atomic.Int64 // the sum of its ticks' delays, since the last report
	complaints      *monitor.Complaints

	delay time.Duration // of recent ticks; only run touches it

	mu   sync.Mutex
	core *packager.Packager

	inbox       chan delivery
	closed      chan struct{} // once nothing takes from the inbox
	listening   atomic.Bool
	undelivered atomic.Int64 // envelopes on their way through the inbox, which no later one may pass

	// Viewers' goroutines leave their questions here, so that they never wait for the core.
	askMu sync.Mutex
	asked map[string]bool // false if only blocking reloads have asked
	wake  chan struct{}
}

func newFollower(log *slog.Logger) *follower {
	return &follower{
		complaints: monitor.NewComplaints(log), asked: map[string]bool{}, wake: make(chan struct{}, 1),
		inbox: make(chan delivery, inboxSize), closed: make(chan struct{}),
	}
}

func (f *follower) open(options packager.Options) {
	options.Boot = rand.Uint64()
	f.core = packager.New(options, timeline.Now())
}

// do runs a function that has the core to itself. The clock is read under the lock, so the core
// never sees it go back.
func (f *follower) do(use func(*packager.Packager, timeline.Instant)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer flight.Vital()
	use(f.core, timeline.Now())
}

// ask has the core ask the stores about a channel soon. It does not block.
func (f *follower) ask(channel string, polled bool) {
	f.askMu.Lock()
	f.asked[channel] = f.asked[channel] || polled
	f.askMu.Unlock()
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *follower) run(ctx context.Context) {
	tick := time.NewTimer(packager.TickEvery)
	defer tick.Stop()
	for asked := map[string]bool{}; ; {
		select {
		case <-ctx.Done():
			return
		case due := <-tick.C:
			f.do((*packager.Packager).Tick)
			f.noteDelay(time.Since(due))
			tick.Reset(timeline.OnBeat(1, packager.TickEvery))
		case <-f.wake:
			f.askMu.Lock()
			asked, f.asked = f.asked, asked
			f.askMu.Unlock()
			f.do(func(core *packager.Packager, now timeline.Instant) {
				for channel, polled := range asked {
					if polled {
						core.Ask(channel, now)
					} else {
						core.Await(channel, now)
					}
				}
				core.Flush(now)
			})
			clear(asked)
			time.Sleep(askSpacing)
		}
	}
}

// noteDelay judges the processors by how long a tick took to be run.
func (f *follower) noteDelay(delay time.Duration) {
	f.overdue.Add(int64(delay))
	if f.delay += (min(delay, 4*overloadDelay) - f.delay) / 16; f.delay > overloadDelay {
		f.overloadedUntil.Store(int64(timeline.Mono() + overloadLasts))
	}
}

// overloaded reports whether the packager is short of processors.
func (f *follower) overloaded() bool {
	return timeline.Mono() < time.Duration(f.overloadedUntil.Load())
}

func (f *follower) witnesses() (stamps []byte) {
	f.do(func(core *packager.Packager, _ timeline.Instant) { stamps = core.Witnesses() })
	return stamps
}

func (f *follower) status() (status packager.Status) {
	f.do(func(core *packager.Packager, now timeline.Instant) { status = core.Status(now) })
	return status
}
