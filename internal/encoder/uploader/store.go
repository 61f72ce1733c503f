package uploader

import (
	"slices"
	"time"
)

const (
	// MaxUploads is the most requests that an encoder has under way to one store.
	MaxUploads = 4096
	// maxStreams leaves room for finished segments: a stream holds its place for a whole slot.
	maxStreams = MaxUploads * 3 / 4
	// These keep old segments from delaying live ones at a store that has just come back.
	maxBacklog, maxBacklogBytes = 96, 24 << 20
	// maxReminders is how many init segments that a store has taken before may be on their way to it again. If all went at once, the last
	// would time out at a store that is only busy. That would count as another absence, after which all would go again.
	maxReminders = 32
	probeEvery   = 100 * time.Millisecond
)

// class is how urgent an upload is. Each has its own queue, and all but live share the limits of the backlog.
type class uint8

const (
	live   class = iota // init segments, the slot being made and the one before
	recent              // the rest of the live window
	old
	expiring // kept for half its time already, and only in memory
	late     // its slot is a gap; see late.go
	classes
)

// store shares out the uploads to one store among the tracks.
type store struct {
	name       string
	busy       [classes]int
	waiting    [classes][]*route // each at most once
	called     *route            // whose turn it is, during drain
	away       bool              // the last upload got no answer
	absences   int               // how often it has gone away
	inits      int               // that are under way
	overload   overload
	replied    bool // to any progress report
	probeAt    time.Duration
	stateUntil time.Duration
	chains     chains
	// untilSilent is how many more progress reports it may leave unanswered. It is 0 until it has answered one.
	untilSilent int

	backlogBytes int // roughly, in the uploads that are not live
	// pace is how many of those a class may have under way, beyond one. It doubles with each round,
	// and falls to 0 when the store says that it is overloaded. So they get only the time that is left over.
	pace int
}

func (c *Uploader) storeNamed(name string) *store {
	i := slices.IndexFunc(c.stores, func(s *store) bool { return s.name == name })
	if i < 0 {
		i, c.stores = len(c.stores), append(c.stores, &store{name: name})
	}
	return c.stores[i]
}

func (s *store) isSilent() bool { return s.replied && s.untilSilent == 0 }

func (s *store) answers() bool { return !s.away && !s.isSilent() }

func (s *store) backlog() int { return s.busy[recent] + s.busy[old] + s.busy[expiring] }

func (s *store) full() bool { return s.busy[live]+s.backlog()+s.busy[late] >= MaxUploads }

func (s *store) room(c class) bool {
	switch {
	case s.away || s.full():
		return false
	case c == live:
		return true
	case c == late:
		return s.roomForLate()
	case len(s.waiting[live]) > 0, c > recent && len(s.waiting[recent]) > 0:
		return false
	case c == old && len(s.overload.waiting) > 0:
		return false
	case c == recent && s.overload.holds && s.replied:
		// Replies weed out those that the window does not need, and the places in overload.go pace the rest.
	case c != expiring && s.busy[c] > s.pace:
		return false
	}
	return s.backlog() < maxBacklog && s.backlogBytes < maxBacklogBytes
}

func (s *store) roomToStream() bool { return s.busy[live] < maxStreams }

// admit reports whether an upload may start. If not, the route's track is pumped once it may.
// A track that has just had its turn at the backlog goes behind those that wait.
func (s *store) admit(r *route, c class) bool {
	if s.room(c) && (c == live || len(s.waiting[c]) == 0 || s.called == r) {
		return true
	}
	if !r.queued[c] {
		r.queued[c], s.waiting[c] = true, inLine(s.waiting[c], r)
	}
	return false
}

func (s *store) admitInit(r *route, now time.Duration) bool {
	if s.away && now >= s.probeAt && !s.full() {
		s.probeAt = now + probeEvery
		return true
	}
	return (!r.hasInit || s.inits < maxReminders) && s.admit(r, live)
}

func (s *store) ended(u *Upload, status int, now time.Duration) {
	answered := status != NoAnswer
	if u.chains {
		s.chains.ended(status)
	}
	if u.Init {
		s.inits--
	}
	s.busy[u.class]--
	s.backlogBytes -= u.size
	if status == Overloaded || !answered {
		s.pace = 0
	} else if u.class != live {
		s.pace = min(s.pace+1, maxBacklog)
	}
	if !answered && !s.away {
		s.probeAt, s.absences = now, s.absences+1
	}
	s.away = !answered
	s.overload.ended(u, status, now)
}

// drain gives free places to the tracks that are first in line, the most urgent class first.
func (s *store) drain(now time.Duration) {
	s.drainClasses(now)
	if len(s.overload.waiting) > 0 {
		s.overload.drain(now)
		s.drainClasses(now) // old segments wait for that line to empty
	}
}

func (s *store) drainClasses(now time.Duration) {
	for c := range classes {
		for len(s.waiting[c]) > 0 && s.room(c) {
			r := s.waiting[c][0]
			r.queued[c], s.waiting[c], s.called = false, s.waiting[c][1:], r
			r.track.pump(now)
		}
	}
	s.called = nil
}
