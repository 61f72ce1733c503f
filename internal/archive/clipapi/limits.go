package clipapi

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Limits, at each packager.
const (
	// MaxCalls is how many clips are under way at once, waiting ones included. MaxCallsOfUser of them may be one user's.
	MaxCalls, MaxCallsOfUser = 16, 8

	// readRate is the bytes a second that all clips together may read, and each reads its media twice. That bounds what they
	// take from live viewers, in processor time and on the network; see journal/clip-api.md.
	readRate  = 250e6
	readBurst = 32 << 20
	// overloadedCost is how many times a byte counts while the packager is short of processors.
	overloadedCost = 10

	// A client must take each sendChunk of its file within sendWithin.
	sendChunk  = 256 << 10
	sendWithin = 15 * time.Second
)

type limits struct {
	pace *rate.Limiter

	mu     sync.Mutex
	calls  int
	byUser map[string]int
}

func newLimits() *limits {
	return &limits{pace: rate.NewLimiter(readRate, readBurst), byUser: map[string]int{}}
}

// enter counts a call, which must then leave, or refuses it.
func (l *limits) enter(user string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.calls == MaxCalls || l.byUser[user] == MaxCallsOfUser {
		return errorf(http.StatusTooManyRequests, "a packager makes %d clips at once, and %d for one user", MaxCalls, MaxCallsOfUser)
	}
	l.calls++
	l.byUser[user]++
	return nil
}

func (l *limits) leave(user string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls--
	l.byUser[user]--
}

// pay waits until so many bytes fit within readRate.
func (l *limits) pay(ctx context.Context, bytes int) error {
	for ; bytes > 0; bytes -= readBurst {
		err := l.pace.WaitN(ctx, min(bytes, readBurst))
		if err != nil {
			return err
		}
	}
	return nil
}
