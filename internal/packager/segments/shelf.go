// Package segments gets a packager the bytes of decided segments: from memory, else from the
// nearest store that holds them, else from the archive.
//
// Live reads, rewinds and the archive's own reads each have their own share of memory, their own
// limits and their own connections. So however many viewers rewind, they cannot evict, delay or
// crowd out a live read.
package segments

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/flight"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/weighted"
)

// entryBytes is charged for each cached segment on top of its own bytes.
const entryBytes = 384

var (
	liveLimits   = flight.Limits{Running: 512, Jobs: 32 << 10, Callers: 1 << 20, Queued: 2 * time.Second, Timeout: 5 * time.Second}
	rewindLimits = flight.Limits{Running: 24, Jobs: 512, Callers: 16 << 10, Queued: time.Second, Timeout: 10 * time.Second}
)

// Ref names a segment.
type Ref struct {
	Channel *config.Channel
	Track   int
	Slot    timeline.Slot
}

// key is a Ref that survives a reload of the configuration.
type key struct {
	channel string
	track   int
	slot    timeline.Slot
}

func (r Ref) key() key { return key{r.Channel.Name, r.Track, r.Slot} }

// Sources is where segments come from. Its methods may block.
type Sources interface {
	// Choice returns what the stores decided, if they still know.
	Choice(Ref) (outcome.Choice, bool)
	// Holders returns the stores to ask, best first.
	Holders(Ref, outcome.Choice) []Holder
	// Archived returns a segment's verified bytes from an archive, or none for a gap.
	Archived(context.Context, Ref) ([]byte, error)
}

// Stats counts what a Shelf has done.
type Stats struct {
	FromStores, FromArchive atomic.Int64 // segments
	Bytes                   atomic.Int64 // from stores
	Hedged                  atomic.Int64 // times a second holder was asked because one was slow
	Corrupt                 atomic.Int64 // copies that did not match their digest
	Failed                  atomic.Int64 // viewers' requests
}

// Shelf is a packager's segments. It is safe for concurrent use.
type Shelf struct {
	Stats Stats

	sources      Sources
	live, rewind class
	mirrors      *weighted.LRU[*Segment, *Segment]
	suspects     suspects
}

// class is the memory and the limits for one kind of viewer.
type class struct {
	cache   *weighted.LRU[key, *Segment]
	flights *flight.Pool[key, *Segment]
}

// NewShelf returns a Shelf that keeps up to cacheBytes in memory and works until ctx ends.
func NewShelf(ctx context.Context, sources Sources, cacheBytes int64) *Shelf {
	s := &Shelf{
		sources: sources,
		live:    class{weighted.New[key, *Segment](0, nil), flight.NewPool[key, *Segment](ctx, liveLimits)},
		rewind:  class{weighted.New[key, *Segment](0, nil), flight.NewPool[key, *Segment](ctx, rewindLimits)},
		mirrors: weighted.New[*Segment](0, (*Segment).dropMirror),
	}
	s.Resize(cacheBytes)
	context.AfterFunc(ctx, func() { s.Resize(0) })
	return s
}

// Resize changes how many bytes are kept in memory.
func (s *Shelf) Resize(cacheBytes int64) {
	s.live.cache.Resize(cacheBytes / 2)
	s.rewind.cache.Resize(cacheBytes / 4)
	s.mirrors.Resize(cacheBytes / 4)
}

// Used returns how many bytes are kept in memory.
func (s *Shelf) Used() int64 { return s.live.cache.Used() + s.rewind.cache.Used() + s.mirrors.Used() }

// Cached returns a segment if it is in memory, else nil. It does not block.
func (s *Shelf) Cached(ref Ref, live bool) *Segment {
	segment := s.cached(ref.key())
	if segment != nil && live && segment.justBecameHot() {
		go s.mirror(segment)
	}
	return segment
}

func (s *Shelf) cached(k key) *Segment {
	segment, ok := s.live.cache.Get(k)
	if !ok {
		segment, _ = s.rewind.cache.Get(k)
	}
	return segment
}

// Live loads a segment near the live edge and calls done once. It does not block.
func (s *Shelf) Live(ref Ref, choice outcome.Choice, done func(*Segment, error)) {
	s.load(&s.live, ref, done, func(ctx context.Context) (*Segment, error) {
		return s.chosen(ctx, ref, choice, false)
	})
}

// Rewind loads an older segment, or learns that it is a gap, and calls done once. It does not block.
// The error is flight.ErrShed if too many viewers are rewinding.
func (s *Shelf) Rewind(ref Ref, done func(*Segment, error)) {
	s.load(&s.rewind, ref, done, func(ctx context.Context) (*Segment, error) {
		choice, ok := s.sources.Choice(ref)
		if !ok {
			segment, err := s.archived(ctx, ref)
			// After a pause, another region may have heard of an old slot a moment sooner.
			if choice, ok = s.sources.Choice(ref); err == nil || !ok {
				return segment, err
			}
		}
		return s.chosen(ctx, ref, choice, true)
	})
}

func (s *Shelf) load(c *class, ref Ref, done func(*Segment, error), get func(context.Context) (*Segment, error)) {
	k := ref.key()
	c.flights.Do(k, func(ctx context.Context) (*Segment, error) {
		if segment := s.cached(k); segment != nil {
			return segment, nil // another flight landed after the caller looked
		}
		segment, err := get(ctx)
		if err == nil {
			c.cache.Put(k, segment, int64(cap(segment.Bytes))+entryBytes)
		}
		return segment, err
	}, func(segment *Segment, err error) {
		if err != nil && !errors.Is(err, flight.ErrShed) {
			s.Stats.Failed.Add(1)
		}
		done(segment, err)
	})
}

// chosen gets the bytes of a known choice. A store may have freed them a moment ago, so the archive
// is the last resort.
func (s *Shelf) chosen(ctx context.Context, ref Ref, choice outcome.Choice, low bool) (*Segment, error) {
	if choice.IsGap() {
		return &Segment{}, nil
	}
	deadline, _ := ctx.Deadline()
	storeCtx, cancel := context.WithTimeout(ctx, time.Until(deadline)*3/4)
	defer cancel()
	body, err := s.fetch(storeCtx, ref, choice, low)
	if err == nil {
		return newSegment(body, choice.Value), nil
	}
	if segment, archiveErr := s.archived(ctx, ref); archiveErr == nil && segment.value == choice.Value {
		return segment, nil
	}
	return nil, err
}

func (s *Shelf) archived(ctx context.Context, ref Ref) (*Segment, error) {
	body, err := s.sources.Archived(ctx, ref)
	if err != nil {
		return nil, err
	}
	s.Stats.FromArchive.Add(1)
	return newSegment(body, outcome.Of(body)), nil
}
