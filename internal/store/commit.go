package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/commit"
)

// AfterSync calls f once everything that the store has taken so far is durable.
func (s *Store) AfterSync(f func()) { s.commits.AfterSync(f) }

// Flush starts a write unless one is under way. What needs no write goes out at once.
func (s *Store) Flush(now timeline.Instant) {
	s.clock.Advance(now)
	if s.self.CannotWrite {
		s.flushLoans()
		return
	}
	if s.commits.Busy() {
		if s.self.Stuck {
			s.sendLoans()
		}
		return
	}
	for _, p := range s.peers.All() {
		p.Writing = p.Next.Take()
	}
	if !s.commits.NeedsWrite() && (s.snapshot == nil || !s.snapshot.whole) {
		s.finish(s.commits.Skip())
		return
	}
	s.history.Now.Position++
	w := s.beginWrite()
	s.counters.Writes++
	s.env.Write(w)
}

// Synced says that the last Write is durable.
func (s *Store) Synced(now timeline.Instant) {
	s.clock.Advance(now)
	if s.self.Stuck {
		s.sendLoans() // none may be left for the next time
		s.self.Stuck = false
	}
	s.finish(s.commits.End())
	s.Flush(now)
}

// WriteFailed says that the last Write is not durable. The store writes no more, and its host must open another from the disk.
// Until that succeeds, this one lends its encoder's copies. To its peers it is a store that is starting.
func (s *Store) WriteFailed(now timeline.Instant) {
	s.clock.Advance(now)
	durable := s.commits.Durable()
	if durable.Boot != s.history.Now.Boot && s.opened.Now.Incarnation == s.history.Now.Incarnation {
		s.history, durable = s.opened, s.opened.Now // the disk lacks this start, so nobody may hear of it
	}
	s.commits.Discard(durable)
	s.snapshot = nil
	s.self.CannotWrite, s.self.Vouched, s.self.Stuck = true, false, false
}

// flushLoans sends what needs no write, and drops all else.
func (s *Store) flushLoans() {
	s.commits.Discard(s.commits.Durable())
	for _, p := range s.peers.All() {
		p.Next.Take()
	}
	s.sendLoans()
}

func (s *Store) sendLoans() {
	for _, p := range s.peers.All() {
		for _, body := range p.Loans.Take() {
			s.send(p, body)
		}
	}
}

func (s *Store) beginWrite() Write {
	c, stamp, now := &s.commits, s.history.Now, s.clock.Now.Mono
	if c.CheckpointDue {
		s.snapshot = s.newSnapshot() // one that is under way may have what must be disowned
		return c.BeginCheckpoint(s.endSnapshot(), stamp, now)
	}
	c.Records = s.peers.AppendChanged(c.Records)
	switch shot := s.snapshot; {
	case shot == nil:
	case shot.whole:
		return c.BeginDraft(func() *Draft { s.dropChannels(); return s.endSnapshot() }, stamp, now)
	default:
		shot.follow(c.Records)
		shot.followed = 0
	}
	return c.Begin(stamp, now)
}

// finish does what waited for a batch.
func (s *Store) finish(b commit.Batch) {
	for _, p := range s.peers.All() {
		for _, body := range p.Writing {
			s.send(p, body)
			p.Next.Reuse(body)
		}
		p.Writing = nil
	}
	for _, at := range b.Freed {
		s.book.Media.Freed(at)
	}
	for _, f := range b.Waiters {
		f()
	}
}
