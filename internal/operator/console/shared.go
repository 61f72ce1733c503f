package console

import (
	"sync"
	"time"
)

// staleFor is how long past its life an answer is still given out, while the next is being fetched.
const staleFor = 5 * time.Second

// shared is an answer that all open pages get, so that the nodes are asked no more often for a room than for one page.
type shared[T any] struct {
	mu       sync.Mutex
	made     time.Time
	answer   T
	fetching chan struct{} // nil, or closed when the next answer is in
}

// get renews an answer that is older than life. It waits briefly for the new one, and otherwise returns the last, so that a large
// cluster or a silent node does not hold up a search. It waits to the end only if the last is too old to show.
func (s *shared[T]) get(life time.Duration, ask func() T) T {
	const brief = 50 * time.Millisecond
	s.mu.Lock()
	age, isFirst := time.Since(s.made), s.fetching == nil
	if age > life && isFirst {
		s.fetching = make(chan struct{})
		go s.fetch(ask)
	}
	fetching := s.fetching
	s.mu.Unlock()

	switch {
	case age > life+staleFor:
		<-fetching
	case age > life && isFirst:
		select {
		case <-fetching:
		case <-time.After(brief):
		}
	}
	return s.last()
}

// last returns the newest answer without asking for another. Before the first, that is the zero value.
func (s *shared[T]) last() T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.answer
}

func (s *shared[T]) fetch(ask func() T) {
	answer := ask()
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.fetching)
	s.answer, s.made, s.fetching = answer, time.Now(), nil
}
