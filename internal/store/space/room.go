// Package space accounts for a store's media files: what each is still needed for, and which are worth
// emptying. Files are deleted whole, and every channel writes to the same ones.
//
// It only counts. The store decides which copies it needs, and its host moves and deletes the bytes.
package space

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// Room is how full the disk is. The zero Room has no limit.
type Room struct {
	// Spare is how many more bytes may be written before the disk is under pressure. It is negative
	// if the disk is so already.
	Spare int64
	// Files has the size of each media file that is written no more, and so would go if it were released.
	// The store keeps the map, which must not change.
	Files     map[uint32]int64
	Open      []uint32 // the other media files
	FileSize  int64    // of new files
	Urgent    bool     // uploads will soon be refused, or are
	Refusing  bool     // they are
	Stuck     bool     // there is not even room to move a copy
	AtReserve bool     // the rest is kept for each channel's first undecided span
	// Fullness is what the disk still has room for.
	Fullness wire.Fullness
	// Writing is how long the write or sync of media that is under way has taken.
	Writing time.Duration
}

// RoomOf returns what a media log's measurement means to its store.
func RoomOf(s medialog.Space) Room {
	return Room{
		Spare: s.Spare(), Files: s.Closed, Open: s.Open, FileSize: s.FileSize,
		Urgent: s.Urgent(), Refusing: s.Refusing(), Stuck: s.Stuck(), Writing: s.Writing, Fullness: fullnessOf(s),
		AtReserve: s.AtReserve(),
	}
}

func fullnessOf(s medialog.Space) wire.Fullness {
	switch {
	case s.Refusal(medialog.Backlog) == nil:
		return wire.Roomy
	case s.Refusal(medialog.Closing) == nil:
		return wire.Pressed
	case s.Refusal(medialog.Deciding) == nil:
		return wire.FetchesOnly
	}
	return wire.Shut
}

// Ample reports whether there is room for copies that are safe without this store, once so many
// bytes that are on their way have come.
func (r Room) Ample(coming int64) bool {
	return r.FileSize == 0 && r.Spare >= 0 || r.Spare-coming >= policy.RefillFiles*r.FileSize
}

// All returns every media file, whether or not it is still written.
func (r Room) All() []uint32 { return slices.AppendSeq(slices.Clone(r.Open), maps.Keys(r.Files)) }

// Has reports whether a media file is on the disk.
func (r Room) Has(number uint32) bool {
	_, closed := r.Files[number]
	return closed || slices.Contains(r.Open, number)
}
