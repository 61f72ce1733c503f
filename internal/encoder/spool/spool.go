// Package spool keeps on an encoder's disk the segments that are not yet safe, so that they outlast a restart
// and need no memory. Each is a file of its own. See journal/encoder-spool.md.
//
// A Spool is safe for concurrent use. Only Open, Work and Read touch the disk, so a slow disk holds up no live segment.
package spool

import (
	"container/list"
	"maps"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
)

// Slots is some of a track's.
type Slots = span.Set[timeline.Slot]

// Key names a track. A channel that is booked anew has another fingerprint, and so none of the old one's segments.
type Key struct {
	Channel, Track string
	Fingerprint    uint64
	PerSegment     timeline.Slot // slots, since a takedown counts in segments
}

// Segment is media, and the init segment that it decodes with.
type Segment struct{ Init, Media []byte }

// Spool is one encoder's folder.
type Spool struct {
	// Assumed is how much of the time that Work is given may not have passed. Only Work's caller may set it.
	Assumed time.Duration

	folder disk.Folder
	free   func() (int64, error)

	mu      sync.Mutex
	tracks  map[Key]*track
	queued  list.List // of *entry that are yet to be written, oldest first
	written list.List // likewise
	spares  list.List // those among the written that a store has too
	used    int64     // by those that are written
	dropped []string  // files that are yet to be removed
}

type track struct {
	entries map[timeline.Slot]*entry
	saved   Slots
	newest  Segment // at Open
}

type entry struct {
	Key
	slot       timeline.Slot
	savedAt    time.Time
	size       int64
	content    func() Segment // nil once it is written
	place      *list.Element  // nil once it is dropped
	isSpare    bool
	sparePlace *list.Element // nil unless it is also written
	// replaces is the slot's earlier entry, whose file stays until this one's is durable.
	replaces *entry
}

// Open reads what an earlier process left in a folder. free returns the room on its file system.
func Open(folder disk.Folder, free func() (int64, error)) (*Spool, error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	s := &Spool{folder: folder, free: free, tracks: map[Key]*track{}}
	var found []*entry
	for _, name := range names {
		if e, ok := parseName(name); ok {
			e.size = s.sizeOf(name)
			found = append(found, e)
		}
	}
	slices.SortStableFunc(found, func(a, b *entry) int { return a.savedAt.Compare(b.savedAt) })
	for _, e := range found {
		if s.find(e.Key, e.slot) != nil && s.isTorn(e) {
			s.dropped = append(s.dropped, e.name())
			continue
		}
		s.add(e)
		s.noteWritten(e)
	}
	for key, t := range s.tracks {
		// Read drops a file that a crash has torn, so the one before is tried next.
		for len(t.saved) > 0 {
			last := t.saved[len(t.saved)-1] - 1
			if t.newest = s.Read(key, last); t.saved.Has(last) {
				break
			}
		}
	}
	return s, nil
}

// Save queues a slot for Work, which calls content. It replaces any that the slot has.
func (s *Spool) Save(key Key, n timeline.Slot, content func() Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(&entry{Key: key, slot: n, content: content})
}

// SaveSpare is Save for a segment that a store has too. Spares are the first to go when room runs out, and no other makes room for one.
func (s *Spool) SaveSpare(key Key, n timeline.Slot, content func() Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(&entry{Key: key, slot: n, content: content, isSpare: true})
}

// SetSpare says whether a slot's segment is one.
func (s *Spool) SetSpare(key Key, n timeline.Slot, isSpare bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.tracks[key]; t != nil && t.entries[n] != nil {
		s.setSpare(t.entries[n], isSpare)
	}
}

func (s *Spool) setSpare(e *entry, isSpare bool) {
	if e.sparePlace != nil {
		s.spares.Remove(e.sparePlace)
	}
	if e.isSpare, e.sparePlace = isSpare, nil; isSpare && e.content == nil {
		e.sparePlace = s.spares.PushBack(e)
	}
}

// Drop forgets some slots, and has Work remove their files.
func (s *Spool) Drop(key Key, slots Slots) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for from, to := range slots.Ranges() {
		s.dropRange(s.tracks[key], from, to)
	}
}

// Saved returns a track's slots that are durable, and whether it has any that are or will be.
func (s *Spool) Saved(key Key) (saved Slots, some bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.tracks[key]; t != nil {
		return t.saved, true
	}
	return nil, false
}

// Channels returns the names of those that have a slot.
func (s *Spool) Channels() map[string]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	names := map[string]bool{}
	for key := range s.tracks {
		names[key.Channel] = true
	}
	return names
}

// Tracks returns those that have a slot.
func (s *Spool) Tracks() []Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.tracks))
}

// Newest returns the last segment of a track that Open found.
func (s *Spool) Newest(key Key) Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.tracks[key]; t != nil {
		return t.newest
	}
	return Segment{}
}

// Size returns the length of a slot's file.
func (s *Spool) Size(key Key, n timeline.Slot) int {
	if e := s.find(key, n); e != nil {
		return int(e.size)
	}
	return 0
}

// Read returns nothing if a slot cannot be read. It drops one that is damaged, but not one whose disk may yet answer.
func (s *Spool) Read(key Key, n timeline.Slot) Segment {
	e := s.find(key, n)
	if e == nil {
		return Segment{}
	}
	content, err := disk.ReadAll(s.folder, e.name())
	segment, whole := parseFile(e.name(), content)
	if !whole && (err == nil || isGone(err)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(e)
	}
	return segment
}

// find returns a slot's entry if that is written.
func (s *Spool) find(key Key, n timeline.Slot) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.tracks[key]; t != nil && t.saved.Has(n) {
		return t.entries[n]
	}
	return nil
}

func (s *Spool) isTorn(e *entry) bool {
	content, err := disk.ReadAll(s.folder, e.name())
	_, whole := parseFile(e.name(), content)
	return err == nil && !whole
}

func (s *Spool) sizeOf(name string) (size int64) {
	if r, err := s.folder.Open(name); err == nil {
		defer r.Close()
		size, _ = r.Size() // it only shares out room
	}
	return size
}

func (s *Spool) add(e *entry) {
	if t := s.tracks[e.Key]; t != nil && t.entries[e.slot] != nil {
		old := t.entries[e.slot]
		if e.replaces = old; old.content != nil {
			e.replaces = old.replaces
		}
		s.unlist(old)
	}
	if s.tracks[e.Key] == nil {
		s.tracks[e.Key] = &track{entries: map[timeline.Slot]*entry{}}
	}
	s.tracks[e.Key].entries[e.slot], e.place = e, s.queued.PushBack(e)
}

func (s *Spool) noteWritten(e *entry) {
	t := s.tracks[e.Key]
	s.queued.Remove(e.place)
	s.dropReplaced(e)
	e.place, e.content = s.written.PushBack(e), nil
	s.setSpare(e, e.isSpare)
	t.saved, s.used = t.saved.Union(span.Range(e.slot, e.slot+1)), s.used+room(e.size)
}

// dropRange takes a track that may be nil.
func (s *Spool) dropRange(t *track, from, to timeline.Slot) {
	switch {
	case t == nil:
	case to-from == 1:
		s.drop(t.entries[from])
	default:
		for n, e := range t.entries {
			if from <= n && n < to {
				s.drop(e)
			}
		}
	}
}

func (s *Spool) drop(e *entry) {
	if e == nil || e.place == nil {
		return
	}
	if e.content == nil {
		s.dropped = append(s.dropped, e.name())
	}
	s.dropReplaced(e)
	s.unlist(e)
}

func (s *Spool) dropReplaced(e *entry) {
	if e.replaces != nil {
		s.dropped, e.replaces = append(s.dropped, e.replaces.name()), nil
	}
}

// unlist forgets an entry, and leaves any file that it has.
func (s *Spool) unlist(e *entry) {
	t := s.tracks[e.Key]
	if e.content != nil {
		s.queued.Remove(e.place)
	} else {
		s.written.Remove(e.place)
		t.saved, s.used = t.saved.Minus(span.Range(e.slot, e.slot+1)), s.used-room(e.size)
	}
	s.setSpare(e, false)
	e.place = nil
	if delete(t.entries, e.slot); len(t.entries) == 0 {
		delete(s.tracks, e.Key)
	}
}
