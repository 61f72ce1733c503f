package stripe

import (
	"sync"
	"time"
)

// Plain bytes that are the first to meet a link's loss may be in the kernel already, with all later ones behind them. If they
// would take long, their connection is broken off, since the receiver then asks again and has them sooner in stripes.
const (
	// leastWatched is the smallest write that is watched for that. A smaller one crosses a lossy link within a second.
	leastWatched = 128 << 10
	// tooSlow is how many times as long as they should take the rest of them may.
	tooSlow = 2
)

// watch follows an answer's plain bytes, from when they are overdue until they have left the host.
type watch struct {
	mu  sync.Mutex
	end int64 // in all that the connection has written; 0 while nothing is watched
}

// SendPlain sends the size bytes that write gives the ResponseWriter, which should take no longer than within.
func (a *Answer) SendPlain(size int, within time.Duration, write func() error) error {
	if a.mayStripe && size >= leastWatched {
		a.watch.mu.Lock()
		if a.watch.end == 0 {
			time.AfterFunc(within, func() { a.checkOverdue(within) })
		}
		a.watch.end = a.conn.Written() + int64(size)
		a.watch.mu.Unlock()
	}
	return a.send(write)
}

func (a *Answer) checkOverdue(within time.Duration) {
	a.watch.mu.Lock()
	defer a.watch.mu.Unlock()
	gone, isKnown := a.look()
	switch rest := a.watch.end - gone; {
	case !isKnown || rest <= 0:
		a.watch.end = 0
	case a.NeedsStripes(int64(float64(rest) / (tooSlow * within.Seconds()))):
		a.conn.Abort()
	default:
		time.AfterFunc(within/4, func() { a.checkOverdue(within) })
	}
}
