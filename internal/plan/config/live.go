package config

import (
	"net/http"
	"sync"
	"sync/atomic"
)

// Live is the configuration that a running node follows. It is safe for concurrent use.
type Live struct {
	// Service answers for the node's part in the control log. It is set before any use.
	Service http.Handler

	current   atomic.Pointer[Cluster]
	verdict   atomic.Pointer[verdict]
	takedowns atomic.Pointer[Takedowns]

	mu        sync.Mutex // held while listeners run, so that they see changes one at a time, in order
	listeners []func(*Cluster)
}

// Fixed returns a Live that changes only through Set.
func Fixed(c *Cluster) *Live {
	l := &Live{Service: http.NotFoundHandler()}
	l.SetStanding(Standing{Confirmed: true}, nil)
	l.current.Store(c)
	return l
}

// Current returns the newest accepted configuration.
func (l *Live) Current() *Cluster { return l.current.Load() }

// OnChange calls f after each later change. Call it before Current, so that none is missed.
func (l *Live) OnChange(f func(*Cluster)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listeners = append(l.listeners, f)
}

// Set replaces the configuration, unchecked, and returns when every listener has.
func (l *Live) Set(c *Cluster) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current.Store(c)
	for _, f := range l.listeners {
		f(c)
	}
}

// Standing is how the plan in use stands with the control log.
type Standing struct {
	Number uint64 `json:"number"` // the cluster's Edition
	// Confirmed says that a member with a quorum has lately had nothing newer.
	Confirmed bool `json:"confirmed"`
}

type verdict struct {
	Standing
	refusal error
}

// SetStanding records the Standing, and why the node's own file is not in use as it stands, if it is not.
func (l *Live) SetStanding(s Standing, refusal error) { l.verdict.Store(&verdict{s, refusal}) }

// Standing returns what was last set. A Live that nobody keeps counts as confirmed.
func (l *Live) Standing() Standing { return l.verdict.Load().Standing }

// Refusal returns why the node's own file is not in use as it stands, or nil.
func (l *Live) Refusal() error { return l.verdict.Load().refusal }

// Confirmed is Standing's. Without it the node may have missed a change, so it deletes no recording,
// and does not deny that a name exists.
func (l *Live) Confirmed() bool { return l.Standing().Confirmed }
