package segments

import (
	"sync"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// watchedSegments is for how long after a live read its track counts as watched.
const watchedSegments = 2

// watched is when each track's viewers will be taken to have left.
type watched struct {
	mu    sync.Mutex
	until map[trackKey]time.Time
}

type trackKey struct {
	channel string
	track   int
}

func (s *Cache) watch(ref Ref) {
	w := &s.watched
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.until == nil {
		w.until = map[trackKey]time.Time{}
	}
	w.until[trackKey{ref.Channel.Name, ref.Track}] = time.Now().Add(watchedSegments * ref.Channel.SegmentDuration())
}

func (s *Cache) isWatched(ref Ref) bool {
	w, track := &s.watched, trackKey{ref.Channel.Name, ref.Track}
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Now().Before(w.until[track]) {
		return true
	}
	delete(w.until, track)
	return false
}

// Expect starts to fetch a new row's watched tracks, so that they cross the wide area while the
// playlist is on its way to the first viewer. The archive needs them anyway. It does not block.
func (s *Cache) Expect(ch *config.Channel, row outcome.Row) {
	for track, choice := range row.Tracks {
		r := read{class: &s.live, Ref: Ref{ch, track, row.From}, chosen: known(choice)}
		switch {
		case choice.IsGap() || !s.isWatched(r.Ref):
		case r.IsProtected():
			go s.expectProtected(r)
		default:
			r.viaOwners = true
			s.load(r, func(*Segment, error) {})
		}
	}
}

// expectProtected fetches clear media only at the packager that is to encrypt it. It may block.
func (s *Cache) expectProtected(r read) {
	if len(s.sources.Owners(r.Ref)) == 0 {
		s.load(r, func(*Segment, error) {})
	}
}
