// Package schedule says when each of a packager's archived channels needs a visit. There may be a hundred thousand, so none
// has a worker of its own: a few numbers from its last visit, and the catalog, tell when there is something to delete or copy.
// It has no I/O and no clock.
package schedule

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/catalog"
)

const (
	// A visit that fails is repeated after a pause that doubles between these.
	minRetry, maxRetry = 5 * time.Second, 10 * time.Minute
	// rescanAfter is the least time between two visits that only look for what has been lost.
	rescanAfter = time.Minute
	// rescanWithin is the most, however many channels wait for their turns.
	rescanWithin = 12 * time.Hour
	// A visit lists the whole channel. So while its retention is passing over it, it gets one each sixteenth of that, or each hour.
	visitsPerRetention, maxExpiryDelay = 16, time.Hour
)

// Visit is how an archive stood with a channel after a worker had done what it could.
type Visit struct {
	Serial   uint64      // of the terms that it went by
	CaughtUp uint64      // as in worker.Status
	Present  catalog.Set // the times of which it has anything

	// Unowed says that it has whole spans whose loss would pass for expiry. RegionCaughtUp is the catalog's word at that time.
	Unowed         bool
	RegionCaughtUp uint64

	Filling, ExpiryWaits bool
	KeptFor              string // as in worker.Status
	Obstacle, Hole       error
}

func (v Visit) isUnfinished() bool { return v.Filling || v.isBlocked() }

func (v Visit) isBlocked() bool { return v.ExpiryWaits || v.KeptFor != "" || v.Obstacle != nil }

// Schedule is safe for concurrent use. The zero Schedule is empty. Its times are those of any monotonic clock, and are not negative.
type Schedule struct {
	mu       sync.Mutex
	channels map[string]*channel
	actsFor  map[string]bool // first owners, with the packager itself
	serial   uint64          // of the catalog when the list was made
	caughtUp uint64
}

type channel struct {
	catalog.ArchivedChannel
	deleted bool // its recording only expires

	last      Visit
	visited   bool
	visitedAt time.Duration
	retry     time.Duration
	notBefore time.Duration

	// What the catalog said when it was last judged, which is once for each change of it.
	judged             judgement
	widened            uint64
	keeps              time.Duration
	expires, releasing bool
}

type judgement struct {
	serial    uint64
	mark      catalog.Time
	suspended bool
}

// Follow takes changes of the list.
func (s *Schedule) Follow(changes catalog.ArchivedChannels) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.channels
	if changes.Whole || before == nil {
		s.channels = make(map[string]*channel, len(changes.Channels))
	}
	for _, name := range changes.Deleted {
		delete(s.channels, name)
	}
	for i, listed := range slices.Concat(changes.Channels, changes.Expiring) {
		c, deleted := before[listed.Name], i >= len(changes.Channels)
		if c == nil || c.deleted != deleted {
			c = &channel{deleted: deleted}
		}
		c.ArchivedChannel, c.judged = listed, judgement{}
		s.channels[listed.Name] = c
	}
	s.serial = changes.Serial
}

// FirstOwners returns the names of all the channels' first owners.
func (s *Schedule) FirstOwners() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	owners := map[string]bool{}
	for _, c := range s.channels {
		owners[c.FirstOwner] = true
	}
	return slices.Sorted(maps.Keys(owners))
}

// ActFor says whose channels the packager looks after: its own, and those of first owners that cannot.
func (s *Schedule) ActFor(firstOwners map[string]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.actsFor = firstOwners
}

// Has reports whether the packager looks after a channel now.
func (s *Schedule) Has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.channels[name] != nil && s.actsFor[s.channels[name].FirstOwner]
}

func (s *Schedule) inCare(yield func(*channel) bool) {
	for _, c := range s.channels {
		if s.actsFor[c.FirstOwner] && !yield(c) {
			return
		}
	}
}

// Due returns the channels to visit, those with something to delete first. The last may be one that only has gone longest without a visit.
// Of head it reads all but the channels' records.
func (s *Schedule) Due(head *catalog.State, region string, now time.Duration) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var (
		toDelete, toCopy, toRetry, toRescan []string
		oldest                              *channel
	)
	s.caughtUp = min(s.serial, head.Serial)
	for c := range s.inCare {
		c.judge(head, region)
		if !c.deleted && c.widened > max(c.last.CaughtUp, head.Regions[region].CaughtUp) {
			s.caughtUp = min(s.caughtUp, c.widened-1)
		}
		switch age := now - c.visitedAt; {
		case now < c.notBefore:
		case !c.visited:
			toCopy = append(toCopy, c.Name)
		case c.last.isUnfinished():
			toRetry = append(toRetry, c.Name)
		case c.expires && (head.Serial != c.last.Serial || age >= min(c.keeps/visitsPerRetention, maxExpiryDelay)):
			toDelete = append(toDelete, c.Name)
		case c.deleted:
		case c.last.Unowed && head.Regions[region].CaughtUp > c.last.RegionCaughtUp: // only now does the log take its word
			toCopy = append(toCopy, c.Name)
		case c.widened > c.last.Serial, c.last.Hole != nil && head.Serial > c.last.Serial: // it may have been given up
			toCopy = append(toCopy, c.Name)
		case age >= rescanWithin:
			toRescan = append(toRescan, c.Name)
		case age >= rescanAfter && (oldest == nil || c.visitedAt < oldest.visitedAt):
			oldest = c
		}
	}
	if oldest != nil {
		toRescan = append(toRescan, oldest.Name)
	}
	return slices.Concat(toDelete, toCopy, toRetry, toRescan)
}

func (c *channel) judge(head *catalog.State, region string) {
	now := judgement{head.Serial, head.Mark, head.Suspended}
	if c.judged == now {
		return
	}
	rules := *head
	rules.Channels = nil
	if c.Record != nil {
		rules.Channels = map[string]catalog.Channel{c.Name: *c.Record}
	}
	duty, _ := rules.Terms(c.Name).Of(region)
	c.judged, c.widened, c.keeps = now, duty.Widened, duty.Keeps
	c.expires = duty.MayDelete && !c.last.Present.Within(duty.Wanted)
	c.releasing = rules.Releasing(region, c.Name)
}

// Visited takes the result of a visit.
func (s *Schedule) Visited(name string, v Visit, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.channels[name]
	if c == nil {
		return
	}
	if v.isBlocked() {
		c.postpone(now)
	} else {
		c.retry = 0
	}
	c.last, c.visited, c.visitedAt, c.judged = v, true, now, judgement{}
}

// Postpone says that a visit could not be made.
func (s *Schedule) Postpone(name string, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.channels[name]; c != nil {
		c.postpone(now)
	}
}

func (c *channel) postpone(now time.Duration) {
	c.retry = min(max(2*c.retry, minRetry), maxRetry)
	c.notBefore = now + c.retry
}

// CaughtUp returns the Serial under which the last call of Due found every channel to have caught up.
func (s *Schedule) CaughtUp() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.caughtUp
}

// Status returns how many channels the packager looks after, and the last visits of those that are in trouble.
func (s *Schedule) Status() (count int, troubled map[string]Visit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	troubled = map[string]Visit{}
	for c := range s.inCare {
		if !c.deleted {
			count++
		}
		if (c.last.isUnfinished() || c.last.Hole != nil) && len(troubled) < maxTroubled {
			troubled[c.Name] = c.last
		}
	}
	return count, troubled
}

// maxTroubled bounds a packager's status.
const maxTroubled = 1000

// Releasing returns, in order, the channels that catalog.State.Releasing is true of.
func (s *Schedule) Releasing() (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.inCare {
		if c.releasing {
			names = append(names, c.Name)
		}
	}
	slices.Sort(names)
	return names
}
