package segments

import (
	"context"
	"errors"
	"sync"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// ErrNotNearby says that only another region's archive can have a slot.
var ErrNotNearby = errors.New("this region's archive lacks the slot")

var (
	// errArchiveOnly ends a flight to the stores, none of which has the segment. Its callers go on to
	// wait for the archive, but the flight's turn is free again.
	errArchiveOnly = errors.New("only an archive can have the segment")
	// errForgotten is the same for a slot whose outcome the stores no longer give.
	errForgotten  = errors.New("only an archive can know the slot")
	errOtherBytes = errors.New("the archive holds other bytes than were chosen")
)

// Live loads a segment near the live edge and calls done once. It does not block.
func (s *Cache) Live(ref Ref, choice outcome.Choice, done func(*Segment, error)) {
	s.watch(ref)
	s.load(read{class: &s.live, Ref: ref, chosen: known(choice), viaOwners: true}, s.counted(done))
}

// Rewind loads an older segment, or learns that it is a gap, and calls done once. It does not block.
// The error is flight.ErrShed if too many viewers are rewinding.
func (s *Cache) Rewind(ref Ref, done func(*Segment, error)) {
	chosen := func() (outcome.Choice, bool) { return s.sources.Choice(ref) }
	s.load(read{class: &s.rewind, Ref: ref, chosen: chosen, viaOwners: true}, s.counted(done))
}

func (s *Cache) counted(done func(*Segment, error)) func(*Segment, error) {
	return func(segment *Segment, err error) {
		if err != nil && !errors.Is(err, flight.ErrShed) {
			s.Stats.Failed.Add(1)
		}
		done(segment, err)
	}
}

// chooser returns what the stores decided for a segment, if that is known. It may block.
type chooser func() (outcome.Choice, bool)

func known(choice outcome.Choice) chooser {
	return func() (outcome.Choice, bool) { return choice, true }
}

// read is one viewer's or proxy's need of a segment.
type read struct {
	*class
	Ref
	chosen    chooser
	viaOwners bool
	alone     bool // see terms
}

// flightOf returns the work of a read's job.
func (s *Cache) flightOf(r read) func(context.Context) (*Segment, error) {
	return func(ctx context.Context) (*Segment, error) {
		if segment := s.cached(r.key()); segment != nil {
			return segment, nil // another flight landed after the caller looked
		}
		if r.priority != wire.Live && s.sources.Overloaded() {
			waiting, cancel := context.WithTimeout(ctx, overloadedWait)
			defer cancel()
			if !s.rewindTurns.await(waiting) {
				return nil, flight.ErrShed
			}
			defer s.rewindTurns.release()
		}
		return s.fromHolders(ctx, r)
	}
}

func (s *Cache) load(r read, done func(*Segment, error)) {
	r.flights.Do(r.key(), s.flightOf(r), func(segment *Segment, err error) {
		switch {
		case errors.Is(err, errForgotten):
			s.withoutOutcome(r, done)
		case errors.Is(err, errArchiveOnly):
			s.fromArchive(r, s.sources.IsArchived(r.Ref), done)
		default:
			done(segment, err)
		}
	})
}

// fromHolders asks the archive too as soon as the holders are in doubt, and takes the first answer.
// What the region has archived need not cross the wide area again, so then the archive has a head start.
func (s *Cache) fromHolders(ctx context.Context, r read) (*Segment, error) {
	choice, known := r.chosen()
	switch {
	case !known:
		return nil, errForgotten
	case choice.IsGap():
		return r.keep(r.Ref, &Segment{}), nil
	}
	release, err := r.flightRoom.take(ctx, choice)
	if err != nil {
		return nil, err
	}
	defer release()
	if body := s.kept([]outcome.Value{choice.Value}, nil)[0]; body != nil {
		return r.keep(r.Ref, newSegment(body, choice.Value)), nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	archived, unarchived := make(chan *Segment, 1), make(chan struct{})
	askArchive := sync.OnceFunc(func() {
		s.fromArchive(r, s.sources.IsArchived(r.Ref), func(segment *Segment, err error) {
			if err != nil {
				close(unarchived)
				return
			}
			archived <- segment
			cancel()
		})
	})
	if r.priority != wire.Live && s.sources.IsArchived(r.Ref) {
		askArchive()
		select {
		case segment := <-archived:
			return segment, nil
		case <-unarchived:
		case <-time.After(lowPatience * hedgeAfter):
		}
	}
	body, fromStore, err := s.fetch(ctx, Decided{r.Ref, choice}, terms{priority: r.priority, viaOwners: r.viaOwners, alone: r.alone, doubt: askArchive})
	switch {
	case err == nil:
		segment := newSegment(body, choice.Value)
		segment.unrecorded.Store(fromStore)
		return r.keep(r.Ref, segment), nil
	case len(archived) > 0:
		return <-archived, nil
	case errors.Is(err, ErrNotHeld):
		return nil, errArchiveOnly
	}
	return nil, err
}

// fromArchive reads a segment that may well be nearby, in the region's own archive, or one that is not. The
// latter may wait long for other regions, so it has other turns: it must not keep what the region has from its viewers.
func (s *Cache) fromArchive(r read, nearby bool, done func(*Segment, error)) {
	ref, chosen, turns := r.Ref, r.chosen, r.guesses
	if nearby {
		turns = s.archiveReads
	}
	turns.Do(ref.key(), func(ctx context.Context) (*Segment, error) {
		if segment := s.cached(ref.key()); segment != nil {
			return segment, nil
		}
		_, knownBefore := chosen()
		body, err := s.sources.Archived(ctx, ref, nearby)
		choice, known := chosen()
		switch {
		case err != nil && known && !knownBefore:
			// After a pause, another region may have heard of an old slot a moment sooner.
			if choice.IsGap() {
				return &Segment{}, nil
			}
			body, _, err = s.fetch(ctx, Decided{ref, choice}, terms{priority: wire.Rewind})
		case err == nil && known && len(body)+int(choice.Size) > 0 && !choice.Matches(body):
			err = errOtherBytes
		case err == nil:
			s.Stats.FromArchive.Add(1)
		}
		if err != nil {
			return nil, err
		}
		return s.rewind.keep(ref, segmentOf(body)), nil
	}, func(segment *Segment, err error) {
		if errors.Is(err, ErrNotNearby) {
			s.fromArchive(r, false, done)
		} else {
			done(segment, err)
		}
	})
}

func (s *Cache) kept(values []outcome.Value, scratch *Scratch) [][]byte {
	bodies := s.keeper.Get(values, scratch.fill)
	for _, body := range bodies {
		if body != nil {
			s.Stats.FromKeeper.Add(1)
		}
	}
	return bodies
}

func (c *class) keep(ref Ref, segment *Segment) *Segment {
	c.cache.Put(ref.key(), segment, int64(cap(segment.Bytes))+entryBytes)
	return segment
}
