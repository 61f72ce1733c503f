package origin

import (
	"sync"

	"lockstep/internal/base/stack"
	"lockstep/internal/base/usage"
)

// One goroutine reviews up to so many channels, or so many held requests, before another is started. Each is about a millisecond's work.
const channelsPerReviewer, heldPerReviewer = 16, 2048

// reviewers looks at the waiters of the channels that have news. All channels have that at once, and a goroutine for each
// would cost more, in waking a processor and growing a stack, than answering a few caches does.
type reviewers struct {
	most int

	mu      sync.Mutex
	queue   []*channel
	running int
}

func newReviewers() *reviewers { return &reviewers{most: usage.Cores} }

// reviewSoon does not block.
func (c *channel) reviewSoon() {
	if !c.reviewQueued.CompareAndSwap(false, true) {
		return
	}
	r := c.origin.reviewers
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue = append(r.queue, c)
	wanted := 1 + len(r.queue)/channelsPerReviewer + int(c.origin.Stats.Held.Load())/heldPerReviewer
	if r.running < min(wanted, r.most) {
		r.running++
		go r.work()
	}
}

func (r *reviewers) work() {
	stack.Grow()
	for c := r.next(); c != nil; c = r.next() {
		c.reviewQueued.Store(false)
		c.review()
	}
}

// next returns the channel that has waited longest. After nil, its caller no longer counts as running.
func (r *reviewers) next() *channel {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.queue) == 0 {
		r.running--
		return nil
	}
	c := r.queue[0]
	r.queue[0], r.queue = nil, r.queue[1:]
	return c
}
