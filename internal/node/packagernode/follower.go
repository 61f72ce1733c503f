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
	ticked          func() // is called after each tick
	unlocked        func() // and after each turn at the core

	// Only run touches these.
	delay time.Duration   // of recent ticks
	taken map[string]bool // from asked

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
		complaints: monitor.NewComplaints(log), asked: map[string]bool{}, taken: map[string]bool{}, wake: make(chan struct{}, 1),
		inbox: make(chan delivery, inboxSize), closed: make(chan struct{}), ticked: func() {}, unlocked: func() {},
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
	defer f.unlock()
	defer flight.Vital()
	use(f.core, timeline.Now())
}

func (f *follower) unlock() {
	f.mu.Unlock()
	f.unlocked()
}

// note tells the core, by its next tick, that a request waits on a channel. It does not block.
func (f *follower) note(channel string, polled bool) {
	f.askMu.Lock()
	defer f.askMu.Unlock()
	f.asked[channel] = f.asked[channel] || polled
}

// hurry has the core take what is noted at once, which costs waking a thread. It does not block.
func (f *follower) hurry() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *follower) run(ctx context.Context) {
	tick := time.NewTimer(packager.TickEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case due := <-tick.C:
			f.withNoted((*packager.Packager).Tick)
			f.noteDelay(time.Since(due))
			tick.Reset(timeline.OnBeat(1, packager.TickEvery))
			f.ticked()
		case <-f.wake:
			f.withNoted((*packager.Packager).Flush)
			time.Sleep(askSpacing)
		}
	}
}

// withNoted is do, once the core has been told of the requests that are noted.
func (f *follower) withNoted(use func(*packager.Packager, timeline.Instant)) {
	f.askMu.Lock()
	f.taken, f.asked = f.asked, f.taken
	f.askMu.Unlock()
	f.do(func(core *packager.Packager, now timeline.Instant) {
		for channel, polled := range f.taken {
			if polled {
				core.Ask(channel, now)
			} else {
				core.Await(channel, now)
			}
		}
		use(core, now)
	})
	clear(f.taken)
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
