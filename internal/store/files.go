package store

import (
	"maps"
	"slices"
	"time"
)

const releaseEvery = time.Second

// files counts what refers to each file on disk. A file that nothing refers to can be deleted.
type files struct {
	media      map[uint32]int   // copies
	ledgers    map[uint32]int64 // slots
	releasedAt time.Duration
}

func (f *files) countMedia(at Location, by int) {
	for file := at.First; file <= at.File; file++ {
		count(f.media, file, by)
	}
}

func count[N int | int64](uses map[uint32]N, file uint32, by N) {
	if n := uses[file] + by; n != 0 {
		uses[file] = n
	} else {
		delete(uses, file)
	}
}

func (f *files) ledgersInUse() []uint32 { return slices.Sorted(maps.Keys(f.ledgers)) }

// free lets go of a copy once the record that drops it is durable.
func (s *Store) free(at Location) { s.commits.next.freed = append(s.commits.next.freed, at) }

func (s *Store) releaseFiles() {
	if s.since(s.files.releasedAt) < releaseEvery || s.commits.synced.Boot == 0 {
		return
	}
	s.files.releasedAt = s.now.Mono
	inUse := make(map[uint32]bool, len(s.files.media))
	for file := range s.files.media {
		inUse[file] = true
	}
	s.env.Release(inUse)
}
