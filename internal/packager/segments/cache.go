// Package segments gets a packager the bytes of decided segments: from memory, else from the channel's
// owners in its own region, else from the nearest store that holds them, else from the archive.
//
// Live reads, rewinds and the archive's own reads each have their own share of memory, their own
// limits and their own connections. So however many viewers rewind, they cannot evict, delay or
// crowd out a live read.
package segments

import (
	"context"
	"sync/atomic"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/hedge"
	"lockstep/internal/base/weighted"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// entryBytes is charged for each cached segment on top of its own bytes.
const entryBytes = 384

var (
	liveLimits   = flight.Limits{Running: 512, Jobs: 32 << 10, Callers: 1 << 20, Queued: 2 * time.Second, Timeout: 5 * time.Second}
	rewindLimits = flight.Limits{Running: roomBytes / smallRead, Jobs: 2048, Callers: 16 << 10, Queued: time.Second, Timeout: 10 * time.Second}
	// A segment's size may be known only to the archive, so each read of it counts as large.
	archiveLimits = flight.Limits{Running: largeReads, Jobs: 512, Callers: 16 << 10, Queued: time.Second, Timeout: 10 * time.Second}
)

// Ref names a segment.
type Ref struct {
	Channel *config.Channel
	Track   int
	Slot    timeline.Slot
}

// key is a Ref that survives a reload of the configuration.
type key struct {
	channel   string
	track     int
	slot      timeline.Slot
	joined    int64 // the parts of a Joint; 0 for a slot as it was decided
	encrypted bool
}

func (r Ref) key() key { return key{channel: r.Channel.Name, track: r.Track, slot: r.Slot} }

// Sources is where segments come from. Its methods may block.
type Sources interface {
	// Choice returns what the stores decided, if they still know.
	Choice(Ref) (outcome.Choice, bool)
	// IsPending reports whether the stores are expected to tell the packager that yet.
	IsPending(Ref) bool
	// Holders returns the stores to ask, best first.
	Holders(Ref, outcome.Choice) []Holder
	// Owners returns the packagers to ask before any store, best first.
	Owners(Ref) []Holder
	// IsArchived reports whether this region's archive is known to hold the segment.
	IsArchived(Ref) bool
	// Overloaded reports whether the packager is short of processors. It does not block.
	Overloaded() bool
	// Archived returns a segment's verified bytes from an archive, or none for a gap.
	// If nearby is set, it fails with ErrNotNearby once this region's archive has said that it lacks them.
	Archived(ctx context.Context, ref Ref, nearby bool) ([]byte, error)
}

// Keeper holds what viewers had fetched from the stores and the cache has dropped, until the archive
// has had time to take it.
// Without one, a watched segment crosses the wide area twice.
type Keeper interface {
	Put(value outcome.Value, body []byte) // it must not block
	// Get returns the segments' verified bytes, and nil for each that it has not kept. If it needs memory
	// it calls lend, which gives read so many bytes, aligned to a disk's blocks unless they are few.
	Get(values []outcome.Value, lend func(size int64, read func([]byte) error) error) [][]byte
}

// NoKeeper keeps nothing.
type NoKeeper struct{}

// Put implements Keeper.
func (NoKeeper) Put(outcome.Value, []byte) {}

// Get implements Keeper.
func (NoKeeper) Get(values []outcome.Value, _ func(int64, func([]byte) error) error) [][]byte {
	return make([][]byte, len(values))
}

// Stats counts what a Cache has done.
type Stats struct {
	FromStores, FromOwners, FromKeeper, FromArchive atomic.Int64 // segments
	Bytes                                           atomic.Int64 // from stores
	Hedged                                          atomic.Int64 // times a second holder was asked because one was slow
	Corrupt                                         atomic.Int64 // copies that did not match their digest
	Failed                                          atomic.Int64 // viewers' requests
	Encrypted                                       atomic.Int64 // segments and parts, by this packager
}

// Cache is a packager's segments. It is safe for concurrent use.
type Cache struct {
	Stats Stats

	sources                  Sources
	keeper                   Keeper
	watched                  watched
	bundles                  bundles
	misses                   misses
	live, rewind             class
	mirrors                  *weighted.LRU[*Segment, *Segment]
	archiveReads             *flight.Pool[key, *Segment]       // apart from both, so that a slow archive holds up neither
	awaited                  *flight.Pool[key, outcome.Choice] // outcomes that are pending
	rewindTurns, recordTurns overloadedTurns
	suspects                 hedge.Suspects[suspicion]
}

// class is the memory and the limits for one kind of viewer.
type class struct {
	cache    *weighted.LRU[key, *Segment]
	flights  *flight.Pool[key, *Segment]
	joins    *flight.Pool[key, *Segment] // apart from flights, which they wait for
	guesses  *flight.Pool[key, *Segment] // reads of archives that may have to wait for other regions
	priority wire.Priority

	encryptions *flight.Pool[key, *Segment] // joins wait for these, and these for flights

	flightRoom, joinRoom room
}

func newClass(ctx context.Context, limits flight.Limits, priority wire.Priority, keeper Keeper) class {
	dropped := func(segment *Segment) {
		if segment.unrecorded.Load() {
			keeper.Put(segment.value, segment.Bytes)
		}
	}
	return class{
		cache: weighted.New[key](0, dropped), priority: priority,
		flights: flight.NewPool[key, *Segment](ctx, limits), joins: flight.NewPool[key, *Segment](ctx, limits),
		guesses: flight.NewPool[key, *Segment](ctx, archiveLimits), encryptions: flight.NewPool[key, *Segment](ctx, limits),
	}
}

// NewCache returns a Cache that keeps up to cacheBytes in memory and works until ctx ends.
func NewCache(ctx context.Context, sources Sources, keeper Keeper, cacheBytes int64) *Cache {
	s := &Cache{
		sources:      sources,
		keeper:       keeper,
		bundles:      bundles{newest: map[bundleKey]*bundle{}},
		misses:       newMisses(),
		live:         newClass(ctx, liveLimits, wire.Live, keeper),
		rewind:       newClass(ctx, rewindLimits, wire.Rewind, keeper),
		rewindTurns:  make(overloadedTurns, overloadedReads),
		recordTurns:  make(overloadedTurns, overloadedReads),
		archiveReads: flight.NewPool[key, *Segment](ctx, archiveLimits),
		awaited:      flight.NewPool[key, outcome.Choice](ctx, pendingLimits),
		mirrors:      weighted.New[*Segment](0, (*Segment).dropMirror),
	}
	const leastLive = 128 << 20
	s.live.flightRoom, s.live.joinRoom = newLiveRoom(max(leastLive, cacheBytes/2)), newLiveRoom(max(leastLive, cacheBytes/4))
	s.rewind.flightRoom, s.rewind.joinRoom = newRewindRoom(), newRewindRoom()
	s.Resize(cacheBytes)
	context.AfterFunc(ctx, func() { s.Resize(0) })
	return s
}

// Resize changes how many bytes are kept in memory.
func (s *Cache) Resize(cacheBytes int64) {
	s.live.cache.Resize(cacheBytes / 2)
	s.rewind.cache.Resize(cacheBytes / 4)
	s.mirrors.Resize(cacheBytes / 4)
}

// Used returns how many bytes are kept in memory.
func (s *Cache) Used() int64 { return s.live.cache.Used() + s.rewind.cache.Used() + s.mirrors.Used() }

// Cached returns a segment if it is in memory, else nil. It does not block.
func (s *Cache) Cached(ref Ref, live bool) *Segment { return s.serve(ref, s.cached(ref.key()), live) }

// serve notes a request for a segment, if it was in memory, and returns it.
func (s *Cache) serve(ref Ref, segment *Segment, live bool) *Segment {
	if segment == nil || !live {
		return segment
	}
	if !segment.asked.Load() && !segment.asked.Swap(true) {
		s.watch(ref)
	}
	if segment.justBecameHot() {
		go s.mirror(segment)
	}
	return segment
}

func (s *Cache) cached(k key) *Segment {
	segment, ok := s.live.cache.Get(k)
	if !ok {
		segment, _ = s.rewind.cache.Get(k)
	}
	return segment
}
