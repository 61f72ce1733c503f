package raftlog

import (
	"context"
	"sync"
	"time"
)

// Local is a Log in memory with no other member, for tests of state machines and their users.
type Local struct {
	Machine StateMachine
	Now     func() time.Time

	mu       sync.Mutex
	revision uint64
	results  map[string]Result
}

// Propose implements Log.
func (l *Local) Propose(_ context.Context, p Proposal) (Result, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	result, repeated := l.results[p.ID]
	if repeated && p.ID != "" {
		return result, nil
	}
	l.revision++
	result = Result{l.revision, l.Machine.Apply(Entry{Revision: l.revision, Generation: 1, Time: l.Now(), Data: p.Data})}
	if l.results == nil {
		l.results = map[string]Result{}
	}
	l.results[p.ID] = result
	return result, nil
}

// Barrier implements Log.
func (*Local) Barrier(context.Context) error { return nil }
