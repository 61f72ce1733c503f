package storenode

import (
	"sync"
	"time"

	"lockstep/internal/media/timeline"
)

// timedMutex is a lock that reports how long each holder kept it.
type timedMutex struct {
	mutex   sync.Mutex
	takenAt time.Duration
	observe func(held time.Duration)
}

func (m *timedMutex) Lock() {
	m.mutex.Lock()
	m.takenAt = timeline.Mono()
}

func (m *timedMutex) Unlock() {
	held := timeline.Mono() - m.takenAt
	m.mutex.Unlock()
	m.observe(held)
}
