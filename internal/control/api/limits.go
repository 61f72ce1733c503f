package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lockstep/internal/plan/config"
)

// Limits, at each member.
const (
	// AnswerWithin is how long a call waits for a quorum, before it answers 503.
	AnswerWithin = 4500 * time.Millisecond
	// MaxBody bounds a request's body, and MaxPlanBody that of one that changes many channels. An apply has two files.
	MaxBody     = 256 << 10
	MaxPlanBody = 2 * config.MaxFileBytes
	// MaxRate is the calls a second of one user, who may also make that many at once.
	MaxRate = 2000
	// MaxCalls is how many calls of one user are under way at once.
	MaxCalls = 1024
	// DefaultPage and MaxPage are the items in a page of channels or of history.
	DefaultPage, MaxPage = 1000, 10_000
	// MaxKey is the length of an Idempotency-Key.
	MaxKey = 128

	// transferWithin bounds the reading of a request's body, and the writing of an answer.
	transferWithin = 30 * time.Second
)

// limits are kept for each user, so that one that runs wild shuts out no other. Only the authority can add users.
type limits struct {
	mu    sync.Mutex
	users map[string]*allowance
	// whole lets in one reading and one change at a time that carries a plan, to bound the member's memory.
	whole struct{ reading, changing chan struct{} }
}

type allowance struct {
	rate  *rate.Limiter
	calls chan struct{}
}

func newLimits() *limits {
	l := &limits{users: map[string]*allowance{}}
	l.whole.reading, l.whole.changing = make(chan struct{}, 1), make(chan struct{}, 1)
	return l
}

func (l *limits) of(user string) *allowance {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.users[user] == nil {
		l.users[user] = &allowance{rate.NewLimiter(MaxRate, MaxRate), make(chan struct{}, MaxCalls)}
	}
	return l.users[user]
}

// admit holds a call to the limits, reads its body and sets its deadline. Unless it fails, the caller must call leave.
func (c *call) admit(w http.ResponseWriter, r route) (leave func(), err error) {
	own := c.limits.of(c.user.Name)
	if !own.rate.Allow() {
		return nil, failure{http.StatusTooManyRequests, fmt.Sprintf("a user may make %d calls a second at each member", MaxRate)}
	}
	select {
	case own.calls <- struct{}{}:
		leave = func() { <-own.calls }
	default:
		return nil, failure{http.StatusTooManyRequests, fmt.Sprintf("a user may have %d calls under way at each member", MaxCalls)}
	}
	limit, arrived := int64(MaxBody), time.Now()
	if r.carriesPlan() {
		turn := c.limits.whole.reading
		if r.method != http.MethodGet {
			turn, limit = c.limits.whole.changing, MaxPlanBody
		}
		select {
		case turn <- struct{}{}:
			leave = func() { <-turn; <-own.calls }
		case <-time.After(AnswerWithin):
			leave()
			return nil, failure{http.StatusServiceUnavailable, "this member is busy with another call that carries a whole plan, or that one has no quorum; the call is safe to repeat"}
		}
	}
	left := AnswerWithin - time.Since(arrived) // the call in front may have been waiting for a quorum too
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferWithin))
	c.body, err = io.ReadAll(http.MaxBytesReader(w, c.request.Body, limit))
	if err == nil {
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
		c.deadline = time.Now().Add(left)
		return leave, nil
	}
	leave()
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, failure{http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is over the limit of %d KiB", limit>>10)}
	}
	return nil, malformed("reading the body: %v", err)
}
