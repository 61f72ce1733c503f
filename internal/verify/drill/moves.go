package drill

import (
	"sync"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// moves counts how often the cluster gives a channel another store. It sees every plan, since a move is tidied away in time.
type moves struct {
	mu   sync.Mutex
	seen map[move]bool
}

type move struct {
	channel, store string
	site           outcome.Site
	from           int64
}

func (m *moves) note(plan *config.Cluster) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, ch := range plan.Channels {
		for _, a := range ch.Assigned.Stores {
			m.seen[move{ch.Name, a.Store, a.Site, a.From.UnixNano()}] = true
		}
	}
}

func (m *moves) count() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.seen)
}
