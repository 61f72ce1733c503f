package follower

import (
	"context"
	"sync"
	"time"
)

// collectWithin leaves a follower time to pass over one silent member.
const collectWithin = answerTimeout + time.Second

// Collector gets the shares of nodes that serve nothing, such as encoders. While the log has no quorum, each of those asks every
// member in turn, so the member that recovers answers by asking for the share. The zero Collector is ready to use.
type Collector struct {
	turn sync.Mutex // held by Collect

	mu      sync.Mutex
	awaited map[string]bool
	shares  map[string]Copy
	finish  context.CancelFunc
}

// Collect returns the shares of those of some nodes that call in time.
func (c *Collector) Collect(ctx context.Context, nodes []string) map[string]Copy {
	c.turn.Lock()
	defer c.turn.Unlock()
	ctx, finish := context.WithTimeout(ctx, collectWithin)
	defer finish()

	c.mu.Lock()
	c.awaited, c.shares, c.finish = map[string]bool{}, map[string]Copy{}, finish
	for _, node := range nodes {
		c.awaited[node] = true
	}
	c.mu.Unlock()
	if len(nodes) > 0 {
		<-ctx.Done()
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	shares := c.shares
	c.awaited, c.shares = nil, nil
	return shares
}

// offer takes the share that came with a request, which may be nil. It reports whether the node's is still wanted.
func (c *Collector) offer(node string, share *Copy) (wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if share == nil || !c.awaited[node] {
		return c.awaited[node]
	}
	c.shares[node] = *share
	delete(c.awaited, node)
	if len(c.awaited) == 0 {
		c.finish()
	}
	return false
}
