package hedge

import (
	"sync"
	"time"
)

// suspectFor is how long a source that failed or was overtaken is asked last.
const suspectFor = 5 * time.Second

// Suspects remembers which sources have just let a read down, so that a dead one costs a wait every
// few seconds instead of one for each read. The zero value is ready, and safe for concurrent use.
type Suspects[K comparable] struct {
	mu    sync.Mutex
	until map[K]time.Time
}

// Add makes a source a suspect for a while.
func (s *Suspects[K]) Add(source K) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[K]time.Time{}
	}
	s.until[source] = time.Now().Add(suspectFor)
}

// Has reports whether a source is a suspect now.
func (s *Suspects[K]) Has(source K) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.until[source])
}
