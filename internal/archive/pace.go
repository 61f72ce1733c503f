package archive

import (
	"context"
	"sync"

	"golang.org/x/time/rate"
)

const (
	catchUpFactor = 3   // times real time
	minPace       = 300 // segments a second
	paceBurst     = 16
)

// pace keeps a backlog from taking the network and the processor that live slots need: a packager
// records at most catchUpFactor times as fast as the channels that it is writing run.
type pace struct {
	limiter *rate.Limiter

	mu   sync.Mutex
	load float64 // segments a second
}

func newPace() *pace { return &pace{limiter: rate.NewLimiter(minPace, paceBurst)} }

// claim changes one recorder's part of the load, which the recorder keeps in share.
func (p *pace) claim(share *float64, load float64) {
	if *share == load {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.load, *share = p.load+load-*share, load
	p.limiter.SetLimit(rate.Limit(max(catchUpFactor*p.load, minPace)))
}

// wait returns when the next segment may be fetched.
func (p *pace) wait(ctx context.Context) error { return p.limiter.Wait(ctx) }
