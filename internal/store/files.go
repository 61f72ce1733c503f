package store

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/space"
)

// files counts what refers to each file on disk, so that one which nothing refers to can be deleted.
type files struct {
	media      space.Files[place]
	ledgers    map[uint32]int64 // slots
	releasedAt time.Duration
}

// place is one track's slot.
type place struct {
	t    *track
	slot timeline.Slot
}

// in returns the slot's entry if its decided copy lies in that file, and otherwise nil.
func (p place) in(file uint32) *entry {
	if e := p.t.ledger.At(p.slot); e != nil && e.Val.held && e.Val.at.First <= file && file <= e.Val.at.File {
		return &e.Val
	}
	return nil
}

// copies returns the slot's decided copy, or else all its undecided ones. The rest are zero.
func (p place) copies() (all [outcome.Sites]Copy) {
	if e := p.t.ledger.At(p.slot); e != nil && e.Val.held {
		all[0] = Copy{e.Val.Value, e.Val.at}
	} else if r := p.t.open.At(p.slot); r != nil {
		all = r.Val.copies
	}
	return all
}

func (p place) holds(c Copy) bool {
	all := p.copies()
	return slices.Contains(all[:], c)
}

// retain keeps the files of a copy of slot n until a matching call of free.
func (t *track) retain(n timeline.Slot, c Copy) {
	t.ch.s.files.media.Retain(place{t, n}, c.At, c.Size, t.ch.s.now.Mono)
}

// free lets go of a copy once the record that drops it is durable.
func (s *Store) free(c Copy) {
	s.files.media.Free(c.At, c.Size)
	s.commits.next.freed = append(s.commits.next.freed, c.At)
}

func count(uses map[uint32]int64, file uint32, by int64) {
	if n := uses[file] + by; n != 0 {
		uses[file] = n
	} else {
		delete(uses, file)
	}
}

func (f *files) ledgersInUse() []uint32 { return slices.Sorted(maps.Keys(f.ledgers)) }

func (s *Store) releaseFiles() {
	every := policy.ReleaseEvery
	if s.disk.room.Spare < 0 {
		every /= 10
	}
	if s.since(s.files.releasedAt) < every || s.commits.synced.Boot == 0 {
		return
	}
	if inUse, known := s.files.media.InUse(s.disk.room); known {
		s.files.releasedAt = s.now.Mono
		s.env.Release(inUse)
	}
}
