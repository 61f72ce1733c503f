package raftlog

import (
	"sync"
	"time"
)

// pace says whether a disk is slow: from the moment that a write is overdue, until one is on time after slowFor with none overdue.
type pace struct {
	// changed is notified when it turns slow, and when other members have said how theirs are.
	changed signal

	mu     sync.Mutex
	slow   bool
	slowAt time.Time
}

// watch times a write of that size, until the caller says that it has ended.
func (p *pace) watch(bytes int) (ended func()) {
	due := time.AfterFunc(slowWrite+time.Duration(bytes)*time.Second/leastWriteRate, p.noteOverdue)
	return func() {
		if !due.Stop() {
			p.noteOverdue()
			return
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.slow = p.slow && time.Since(p.slowAt) < slowFor
	}
}

func (p *pace) noteOverdue() {
	p.mu.Lock()
	p.slow, p.slowAt = true, time.Now()
	p.mu.Unlock()
	p.changed.notify()
}

func (p *pace) isSlow() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slow
}
