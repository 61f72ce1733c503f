package raftlog

import (
	"maps"
	"sync"
	"time"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/media/timeline"
)

// archives is what a session has asked the witnesses about theirs.
type archives struct {
	mu      sync.Mutex
	asked   map[string]bool
	images  map[string]chain.Position
	firstAt time.Time // of the first answer
}

// askArchives returns the answers so far. Each witness is asked until it answers, or the member is admitted.
func (s *session) askArchives() *membership.Archives {
	a := &s.archives
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.asked == nil {
		a.asked, a.images = map[string]bool{}, map[string]chain.Position{}
	}
	for _, witness := range s.Witnesses() {
		if !a.asked[witness] {
			a.asked[witness] = true
			s.tasks.Go(func() { s.askArchive(witness) })
		}
	}
	return &membership.Archives{Images: maps.Clone(a.images), Awaited: len(a.images) < len(a.asked) && time.Since(a.firstAt) < admissionWait}
}

func (s *session) askArchive(witness string) {
	at, err := s.AskArchive(s.ctx, witness)
	for err != nil {
		if s.running() != nil || !timeline.Sleep(s.ctx, askEvery) {
			return
		}
		at, err = s.AskArchive(s.ctx, witness)
	}
	s.archives.mu.Lock()
	defer s.archives.mu.Unlock()
	if len(s.archives.images) == 0 {
		s.archives.firstAt = time.Now()
	}
	s.archives.images[witness] = at
}
