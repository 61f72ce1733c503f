package config

import (
	"sync"
	"sync/atomic"
)

// Live is the configuration that a running node follows. It is safe for concurrent use.
type Live struct {
	current atomic.Pointer[Cluster]
	refusal atomic.Pointer[error]

	mu        sync.Mutex // held while listeners run, so that they see changes one at a time, in order
	listeners []func(*Cluster)
}

// Fixed returns a Live that changes only through Set.
func Fixed(c *Cluster) *Live {
	l := &Live{}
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

// Refusal returns why the file on disk is not the configuration in use, or nil if it is.
func (l *Live) Refusal() error {
	if err := l.refusal.Load(); err != nil {
		return *err
	}
	return nil
}
