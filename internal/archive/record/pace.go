package record

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"lockstep/internal/protocol/wire"
)

const (
	catchUpFactor = 3   // times real time
	minPace       = 300 // segments a second
	minBurst      = wire.MaxRun
)

// Pace keeps a backlog from taking the network and the processor that live slots need: a packager
// records at most catchUpFactor times as fast as the channels that it is writing run. A second's worth may go at once,
// so that recorders which are woken together stay together, and share their later wakings too.
type Pace struct {
	limiter *rate.Limiter

	mu   sync.Mutex
	load float64 // segments a second
}

// NewPace returns the pace of a packager that records nothing yet.
func NewPace() *Pace { return &Pace{limiter: rate.NewLimiter(minPace, minBurst)} }

// claim changes one recorder's part of the load, which the recorder keeps in share.
func (p *Pace) claim(share *float64, load float64) {
	if *share == load {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.load, *share = p.load+load-*share, load
	p.limiter.SetLimit(rate.Limit(max(catchUpFactor*p.load, minPace)))
	p.limiter.SetBurst(max(int(p.load), minBurst))
}

// wait returns when so many more segments are within the pace.
func (p *Pace) wait(ctx context.Context, count int) error { return p.limiter.WaitN(ctx, count) }
