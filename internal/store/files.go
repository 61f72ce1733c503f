package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// place is one track's slot.
type place struct {
	t    *track
	slot timeline.Slot
}

// trackFor returns the track that has those slots, or nil if its channel has been wiped since.
func (s *Store) trackFor(of *slots.Track) *track {
	t := s.channels[of.Channel.ID].track(of.Index)
	if t == nil || t.Track != of {
		return nil
	}
	return t
}

// in returns the slot's entry if its decided copy lies in that file, and otherwise nil.
func (p place) in(file uint32) *slots.Entry {
	if e := p.t.Ledger().At(p.slot); e != nil && e.Val.Held() && e.Val.Copy().At.First <= file && file <= e.Val.Copy().At.File {
		return &e.Val
	}
	return nil
}

func (s *Store) releaseFiles() {
	every := policy.ReleaseEvery
	if s.book.Room.Spare < 0 {
		every /= 10
	}
	if s.clock.Since(s.disk.releasedAt) < every || s.commits.Durable().Boot == 0 || !s.self.Started() {
		return // until it has started, its records may be older than its files
	}
	if inUse, known := s.book.Media.InUse(s.book.Room); known {
		s.disk.releasedAt = s.clock.Now.Mono
		s.env.Release(inUse)
	}
}
