package segments

import (
	"context"
	"slices"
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
	var wanted []Decided
	for track, choice := range row.Tracks {
		if ref := (Ref{ch, track, row.From}); !choice.IsGap() && s.isWatched(ref) {
			wanted = append(wanted, Decided{ref, choice})
		}
	}
	if !slices.ContainsFunc(wanted, Decided.IsProtected) {
		s.loadAhead(wanted)
		return
	}
	go func() { // asking for the owners may block
		if len(s.sources.Owners(wanted[0].Ref)) > 0 { // only the packager that is to encrypt media fetches it clear
			wanted = slices.DeleteFunc(wanted, Decided.IsProtected)
		}
		s.loadAhead(wanted)
	}()
}

// loadAhead starts to load some of a row's segments, the small ones together.
func (s *Cache) loadAhead(wanted []Decided) {
	var small [1 << outcome.Sites][]Decided // by their voters, which are mostly the same
	for _, d := range wanted {
		if d.Choice.Size > maxBundled {
			s.load(s.aheadOf(d, false), func(*Segment, error) {})
		} else if s.live.flights.Claim(d.key()) {
			voters := int(d.Choice.Holders) % len(small)
			small[voters] = append(small[voters], d)
		}
	}
	for _, claimed := range small {
		if len(claimed) > 0 {
			go s.loadTogether(claimed)
		}
	}
}

// aheadOf returns the read of a segment that no viewer has asked for yet. Owners give out no clear media that is protected.
func (s *Cache) aheadOf(d Decided, alone bool) read {
	return read{class: &s.live, Ref: d.Ref, chosen: known(d.Choice), viaOwners: !d.IsProtected(), alone: alone}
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
			s.live.flights.Start(d.key(), s.flightOf(s.aheadOf(d, tried)))
		default:
			segment := newSegment(bodies[i], d.Choice.Value)
			segment.unrecorded.Store(true)
			s.live.flights.Settle(d.key(), s.live.keep(d.Ref, segment), nil)
		}
	}
}
