//go:build system

package cluster

import (
	"context"
	"sync"
	"time"

	"lockstep/internal/control/raftlog"
)

// loneLog is a raftlog.Log in memory with no other member.
type loneLog struct {
	machine raftlog.StateMachine

	mu       sync.Mutex
	revision uint64
	results  map[string]raftlog.Result
}

func (l *loneLog) Propose(_ context.Context, p raftlog.Proposal) (raftlog.Result, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	result, repeated := l.results[p.ID]
	if repeated && p.ID != "" {
		return result, nil
	}
	l.revision++
	result = raftlog.Result{Revision: l.revision, Data: l.machine.Apply(raftlog.Entry{Revision: l.revision, Generation: 1, Time: time.Now(), Data: p.Data})}
	l.results[p.ID] = result
	return result, nil
}

func (*loneLog) Barrier(context.Context) error { return nil }
