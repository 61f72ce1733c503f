package packagernode

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/monitor"
	"lockstep/internal/packager"
	"lockstep/internal/timeline"
)

// askSpacing is the least time between two rounds of questions, so that a storm of viewers costs the
// stores a bounded number of messages.
const askSpacing = 2 * time.Millisecond

// follower makes the core safe for concurrent use, and gives it its ticks.
type follower struct {
	refused    atomic.Int64 // envelopes
	complaints *monitor.Complaints

	mu   sync.Mutex
	core *packager.Packager

	// Viewers' goroutines leave their questions here, so that they never wait for the core.
	askMu sync.Mutex
	asked map[string]struct{}
	wake  chan struct{}
}

func newFollower(log *slog.Logger) *follower {
	return &follower{
		complaints: monitor.NewComplaints(log), asked: map[string]struct{}{}, wake: make(chan struct{}, 1),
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
	use(f.core, timeline.Now())
}

func (f *follower) receive(from string, envelope []byte) {
	var err error
	f.do(func(core *packager.Packager, now timeline.Instant) {
		err = core.Receive(from, envelope, now)
		core.Flush(now)
	})
	if err != nil {
		f.refused.Add(1)
		f.complaints.Add("refused a store's message", "store", from, "error", err)
	}
}

// ask has the core ask the stores about a channel soon. It does not block.
func (f *follower) ask(channel string) {
	f.askMu.Lock()
	f.asked[channel] = struct{}{}
	f.askMu.Unlock()
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *follower) run(ctx context.Context) {
	ticker := time.NewTicker(packager.TickEvery)
	defer ticker.Stop()
	for asked := map[string]struct{}{}; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f.do((*packager.Packager).Tick)
		case <-f.wake:
			f.askMu.Lock()
			asked, f.asked = f.asked, asked
			f.askMu.Unlock()
			f.do(func(core *packager.Packager, now timeline.Instant) {
				for channel := range asked {
					core.Ask(channel, now)
				}
				core.Flush(now)
			})
			clear(asked)
			time.Sleep(askSpacing)
		}
	}
}

func (f *follower) witnesses() (stamps []byte) {
	f.do(func(core *packager.Packager, _ timeline.Instant) { stamps = core.Witnesses() })
	return stamps
}

func (f *follower) status() (status packager.Status) {
	f.do(func(core *packager.Packager, now timeline.Instant) { status = core.Status(now) })
	return status
}
