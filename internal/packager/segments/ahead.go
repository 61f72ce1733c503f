package segments

import (
	"context"
	"sync"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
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
	var small [1 << outcome.Sites][]Decided // by their voters, which are mostly the same
	for track, choice := range row.Tracks {
		r := read{class: &s.live, Ref: Ref{ch, track, row.From}, chosen: known(choice)}
		switch {
		case choice.IsGap() || !s.isWatched(r.Ref):
		case r.IsProtected():
			go s.expectProtected(r)
		case choice.Size > maxBundled:
			r.viaOwners = true
			s.load(r, func(*Segment, error) {})
		case s.live.flights.Claim(r.key()):
			voters := int(choice.Holders) % len(small)
			small[voters] = append(small[voters], Decided{r.Ref, choice})
		}
	}
	for _, claimed := range small {
		if len(claimed) > 0 {
			go s.loadTogether(claimed)
		}
	}
}

// loadTogether does the claimed jobs of a row's small segments in one turn. If no bundle brings them, each goes its own way.
func (s *Cache) loadTogether(claimed []Decided) {
	var (
		bodies [][]byte
		tried  bool
	)
	_, err := s.live.flights.Run(func(ctx context.Context) (*Segment, error) {
		tried = len(s.sources.Owners(claimed[0].Ref)) == 0
		if tried {
			bodies, _ = s.fetchBundled(ctx, claimed, s.holdersOf(claimed[0], wire.Live))
		}
		return nil, nil
	})
	for i, d := range claimed {
		switch {
		case err != nil:
			s.live.flights.Settle(d.key(), nil, err)
		case bodies == nil:
			s.live.flights.Start(d.key(), s.flightOf(read{class: &s.live, Ref: d.Ref, chosen: known(d.Choice), viaOwners: true, alone: tried}))
		default:
			segment := newSegment(bodies[i], d.Choice.Value)
			segment.unrecorded.Store(true)
			s.live.flights.Settle(d.key(), s.live.keep(d.Ref, segment), nil)
		}
	}
}

// expectProtected fetches clear media only at the packager that is to encrypt it. It may block.
func (s *Cache) expectProtected(r read) {
	if len(s.sources.Owners(r.Ref)) == 0 {
		s.load(r, func(*Segment, error) {})
	}
}
