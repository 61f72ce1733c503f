package store

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/space"
)

// files counts what refers to each file on disk, so that one which nothing refers to can be deleted.
type files struct {
	media      space.Files[place]
	ledgers    map[uint32]int64 // slots
	recorded   map[uint32]int64 // the records that each ledger was given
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

// copies returns the slot's late or decided copy, or else all its undecided ones. The rest are zero.
func (p place) copies() (all [outcome.Sites]Copy) {
	if c, held := p.lateCopy(); held {
		all[0] = c
	} else if e := p.t.ledger.At(p.slot); e != nil && e.Val.held {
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

func newFiles() files { return files{ledgers: map[uint32]int64{}, recorded: map[uint32]int64{}} }

// emptyLedgers records again what is left in ledger files that are nearly unused. Otherwise the few outcomes
// of a channel that has ended or is stuck would keep every other channel's on the disk.
func (s *Store) emptyLedgers() {
	f, sparse := &s.files, map[uint32]bool{}
	for number, records := range f.recorded {
		if slots := f.ledgers[number]; slots == 0 {
			delete(f.recorded, number)
		} else if slots <= records/8 && number != s.commits.ledgerNumber {
			sparse[number] = true
		}
	}
	if len(sparse) == 0 {
		return
	}
	s.eachTrack(func(t *track) {
		for i := range t.ledger {
			if e := t.ledger[i]; sparse[e.Val.file] {
				t.put(e.From, e.To, e.Val)
			}
		}
	})
}

func (s *Store) releaseFiles() {
	every := policy.ReleaseEvery
	if s.disk.room.Spare < 0 {
		every /= 10
	}
	if s.since(s.files.releasedAt) < every || s.commits.synced.Boot == 0 || !s.started() {
		return // until it has started, its records may be older than its files
	}
	if inUse, known := s.files.media.InUse(s.disk.room); known {
		s.files.releasedAt = s.now.Mono
		s.env.Release(inUse)
	}
}
