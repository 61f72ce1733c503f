package membership

import "time"

// Lag tells a follower that keeps up with its leader from one that only hears its heartbeats. The zero Lag has heard no leader.
type Lag struct {
	target uint64    // an index that a leader had applied, and that the member lacks; 0 if there is none
	since  time.Time // when it heard of that; zero if it has never kept up
	keptUp bool
}

// Hear takes another member's report.
func (l *Lag) Hear(self, other Report, now time.Time) {
	if !other.Leads() || other.Generation != self.Generation || self.Last.Index < l.target {
		return
	}
	l.keptUp = l.keptUp || l.target > 0 || self.Last.Index >= other.Applied.Entry.Index
	l.target = other.Applied.Entry.Index
	if l.keptUp {
		l.since = now
	}
}

// Behind reports whether a log that ends at an index lacks an entry which was committed before a time.
func (l *Lag) Behind(last uint64, before time.Time) bool {
	return last < l.target && l.since.Before(before)
}
