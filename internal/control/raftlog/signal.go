package raftlog

import (
	"context"
	"sync"
)

// signal wakes everybody who waits for something to change. Take the channel before looking at that thing.
type signal struct {
	mu sync.Mutex
	ch chan struct{}
}

func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *signal) notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}

// until waits for a condition that changes only with the signal, or for ctx to end.
func (s *signal) until(ctx context.Context, met func() bool) {
	for changed := s.next(); !met() && ctx.Err() == nil; changed = s.next() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
