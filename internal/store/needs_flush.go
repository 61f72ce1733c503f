package store

import (
	"slices"

	"lockstep/internal/store/health"
)

// NeedsFlush reports whether a Flush has anything to do that cannot wait for the next Tick. If not, the host need wake nobody for one.
func (s *Store) NeedsFlush() bool {
	switch {
	case s.self.CannotWrite || s.self.Stuck:
		return true
	case s.commits.Busy():
		return false // Synced flushes
	}
	hasMessages := func(p *health.Peer) bool { return len(p.Next.Bodies) > 0 }
	return s.commits.NeedsWrite() || s.commits.IsAwaited() || slices.ContainsFunc(s.peers.All(), hasMessages)
}
