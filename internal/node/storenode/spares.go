package storenode

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/uploads"
)

// All channels end a slot together, and hundreds of small ones keep a store busy for some hundred milliseconds. When encoders
// differ, two of a slot's three copies are spare, and nothing waits for them. So a stream leaves their last frames unread, and
// reads on to the copies that this site sends. It returns to the spares in the next lull, or when the core has use for them.
//
// Invariant: an unread frame is like one that is still in the socket. The core knows nothing of it, and its encoder has no answer.

// spareHelping is how many spare copies are read before more urgent work gets another chance. It takes about a millisecond.
const spareHelping = 24

// rush is the work that slots wait for, on all of a store's streams.
type rush struct {
	lastAt atomic.Int64 // by timeline.Mono
	lull   sync.Mutex   // held by the one stream that is reading spares, so that they take one core at most
}

func (r *rush) note() { r.lastAt.Store(int64(timeline.Mono())) }

// takeLull locks lull, unless the rush goes on or another stream has it.
func (r *rush) takeLull() bool {
	return timeline.Mono()-time.Duration(r.lastAt.Load()) >= policy.SpareLull && r.lull.TryLock()
}

// spares is a stream's uploads with unread frames.
type spares struct {
	waiting []uint32      // their numbers, oldest first; some may have been read since
	news    chan struct{} // that it is no longer empty; closed with the stream

	// The core's last answer. A channel's tracks come together.
	asked   *config.Channel
	askedAt time.Duration
	isSpare bool
}

// unread is the frames of one upload that have been put off.
type unread struct {
	waits bool
	bytes []byte
	ends  bool
}

// putOff keeps a frame for later, if it is of a small spare copy.
func (s *uploadStream) putOff(f uploads.Frame) bool {
	u := s.open[f.Number]
	if u == nil || f.Kind != uploads.Piece && f.Kind != uploads.End || u.unread.ends {
		return false
	}
	size := max(segmentSize(u.to.Channel, u.to.track), int64(len(u.unread.bytes)+len(f.Body)))
	if size >= store.SmallSegment || u.to.Tracks[u.to.track].Kind == config.Text || !s.isSpare(u) {
		return false
	}
	if !u.unread.waits {
		s.spares.waiting = append(s.spares.waiting, u.number)
		wake(s.spares.news)
	}
	u.unread.waits, u.unread.ends = true, f.Kind == uploads.End
	if f.Kind == uploads.Piece {
		u.unread.bytes = append(u.unread.bytes, f.Body...)
	}
	return true
}

func (s *uploadStream) isSpare(u *streamed) bool {
	last := &s.spares
	if last.asked != u.to.Channel || timeline.Mono()-last.askedAt >= policy.Tick {
		s.voter.current().read(func(core *store.Store, now timeline.Instant) {
			last.asked, last.askedAt, last.isSpare = u.to.Channel, now.Mono, core.HasOnlySpares(u.to.Channel, now)
		})
	}
	return last.isSpare
}

// keepReadingSpares runs until the stream is closed.
func (s *uploadStream) keepReadingSpares() {
	for range s.spares.news {
		checkedAt := timeline.Mono()
		time.Sleep(policy.SpareLull) // the rush may be just beginning
		for more := true; more; {
			if timeline.Mono()-checkedAt >= policy.RecheckSpares {
				more = s.inFirstStage(s.readNeeded)
				checkedAt = timeline.Mono()
				continue
			}
			hasLull := s.rush.takeLull()
			if !hasLull {
				time.Sleep(policy.SpareLull)
				continue
			}
			more = s.inFirstStage(func() { s.readSpares(spareHelping) })
			runtime.Gosched()
			s.rush.lull.Unlock()
		}
	}
}

// inFirstStage does some of that stage's work as a batch, and reports whether any spares are left.
func (s *uploadStream) inFirstStage(work func()) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spares.waiting) == 0 {
		return false // as in a stream that is closed
	}
	work()
	s.endBatch()
	return len(s.spares.waiting) > 0
}

// readNeeded reads the copies that are no longer spare.
func (s *uploadStream) readNeeded() {
	s.spares.waiting = slices.DeleteFunc(s.spares.waiting, func(number uint32) bool {
		u := s.open[number]
		if u != nil && s.isSpare(u) {
			return false
		}
		s.readSpare(number)
		return true
	})
}

// readSpares reads so many of the oldest at most.
func (s *uploadStream) readSpares(most int) {
	count := min(most, len(s.spares.waiting))
	for _, number := range s.spares.waiting[:count] {
		s.readSpare(number)
	}
	s.spares.waiting = s.spares.waiting[count:]
}

// readSpare acts on an upload's unread frames, if it has any.
func (s *uploadStream) readSpare(number uint32) {
	u := s.open[number]
	if u == nil || !u.unread.waits {
		return
	}
	kept := u.unread
	u.unread = unread{bytes: kept.bytes[:0]}
	s.write(u, kept.bytes)
	if kept.ends && s.open[number] == u {
		s.end(u, u.Close())
	}
}
