package encoder

import "time"

const (
	// MaxUploads is the most requests that an encoder has under way to one store.
	MaxUploads = 4096
	// maxStreams leaves room for finished segments: a stream holds its place for a whole slot.
	maxStreams = MaxUploads * 3 / 4
	// These keep old segments from delaying live ones at a store that has just come back.
	maxBacklog, maxBacklogBytes = 96, 24 << 20
	probeEvery                  = 100 * time.Millisecond
)

// lane is a kind of upload, with its own limit and queue.
type lane uint8

const (
	live lane = iota // init segments, the slot being made and the one before
	backlog
	lanes
)

// store shares out the uploads to one store among the tracks.
type store struct {
	name    string
	busy    [lanes]int
	bytes   [lanes]int      // roughly, in those uploads
	waiting [lanes][]*route // each at most once
	away    bool            // the last upload got no answer
	probeAt time.Duration
}

func (e *Encoder) storeNamed(name string) *store {
	if e.stores[name] == nil {
		e.stores[name] = &store{name: name}
	}
	return e.stores[name]
}

func (s *store) room(l lane) bool {
	return !s.away && s.busy[live]+s.busy[backlog] < MaxUploads && (l == live || s.busy[l] < maxBacklog && s.bytes[l] < maxBacklogBytes)
}

func (s *store) roomToStream() bool { return s.busy[live] < maxStreams }

// admit reports whether an upload may start. If not, the route's track is pumped once it may.
func (s *store) admit(r *route, l lane) bool {
	if s.room(l) {
		return true
	}
	if !r.queued[l] {
		r.queued[l], s.waiting[l] = true, append(s.waiting[l], r)
	}
	return false
}

func (s *store) admitInit(r *route, now time.Duration) bool {
	if s.away && now >= s.probeAt && s.busy[live]+s.busy[backlog] < MaxUploads {
		s.probeAt = now + probeEvery
		return true
	}
	return s.admit(r, live)
}

func (s *store) ended(u *Upload, answered bool, now time.Duration) {
	s.busy[u.lane]--
	s.bytes[u.lane] -= u.size
	if !answered && !s.away {
		s.probeAt = now
	}
	s.away = !answered
}

// drain gives free places to the tracks that have waited longest, live segments first.
func (s *store) drain(now time.Duration) {
	for l := range lanes {
		for len(s.waiting[l]) > 0 && s.room(l) {
			r := s.waiting[l][0]
			r.queued[l], s.waiting[l] = false, s.waiting[l][1:]
			r.track.pump(now)
		}
	}
}
