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
	paceBurst     = wire.MaxRun
)

// Pace keeps a backlog from taking the network and the processor that live slots need: a packager
// records at most catchUpFactor times as fast as the channels that it is writing run.
type Pace struct {
	limiter *rate.Limiter

	mu   sync.Mutex
	load float64 // segments a second
}

// NewPace returns the pace of a packager that records nothing yet.
func NewPace() *Pace { return &Pace{limiter: rate.NewLimiter(minPace, paceBurst)} }

// claim changes one recorder's part of the load, which the recorder keeps in share.
func (p *Pace) claim(share *float64, load float64) {
	if *share == load {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.load, *share = p.load+load-*share, load
	p.limiter.SetLimit(rate.Limit(max(catchUpFactor*p.load, minPace)))
}

// wait returns when so many more segments are within the pace.
func (p *Pace) wait(ctx context.Context, count int) error { return p.limiter.WaitN(ctx, count) }
