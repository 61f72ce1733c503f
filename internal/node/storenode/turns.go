package storenode

import (
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
)

// timedMutex is a lock that reports how long each holder kept it.
type timedMutex struct {
	mutex   sync.Mutex
	takenAt time.Duration
	observe func(held time.Duration)

	held, since time.Duration // see share

	streams     atomic.Int32 // stages of upload streams that have work in hand
	streamsTurn atomic.Int64 // by timeline.Mono; until when long work makes way for them
}

func (m *timedMutex) Lock() {
	m.mutex.Lock()
	m.takenAt = timeline.Mono()
}

func (m *timedMutex) Unlock() {
	held := timeline.Mono() - m.takenAt
	m.held += held
	if held >= policy.Turn && m.streams.Load() > 0 {
		m.streamsTurn.Store(int64(m.takenAt + held + policy.Turn))
	}
	m.mutex.Unlock()
	m.observe(held)
}

// makeWay goes before each turn of long work. An upload stream takes the lock several times for each upload, and would otherwise get
// one of those calls for each turn: a tenth of what a store must take in. So after a whole turn of other work, streams have one too.
func (m *timedMutex) makeWay() {
	for until := time.Duration(m.streamsTurn.Load()); timeline.Mono() < until; {
		if time.Sleep(policy.FlushSpacing); m.streams.Load() == 0 {
			return
		}
	}
}

// turnIsOver may be called only by the holder.
func (m *timedMutex) turnIsOver() bool { return timeline.Mono()-m.takenAt >= policy.Turn }

// share returns that of the time since its last call for which the lock was taken. It too is for the holder.
func (m *timedMutex) share(now time.Duration) float64 {
	share := float64(m.held) / float64(max(now-m.since, m.held, 1))
	m.held, m.since = 0, now
	return share
}

// readEach is read for so many questions, with other work let in between them.
func (l *incarnation) readEach(count int, ask func(core *store.Store, i int, now timeline.Instant)) {
	for i := 0; i < count; {
		l.mu.makeWay()
		l.read(func(core *store.Store, now timeline.Instant) {
			for first := i; i < count && (i == first || !l.mu.turnIsOver()); i++ {
				ask(core, i, now)
			}
		})
	}
}

// tellEach is the same for tell.
func (l *incarnation) tellEach(count int, call func(core *store.Store, i int, now timeline.Instant)) {
	l.readEach(count, func(core *store.Store, i int, now timeline.Instant) {
		if l.ctx.Err() == nil {
			call(core, i, now)
		}
		if i == count-1 {
			l.flushSoon()
		}
	})
}
