package segments

import (
	"os"
	"sync/atomic"

	"lockstep/internal/outcome"
)

const (
	// A segment of mirrorMinBytes or more gets a mirror at its hotAfter-th request. For a smaller or
	// colder one, making the mirror costs more than it saves.
	mirrorMinBytes = 64 << 10
	hotAfter       = 8

	// mirrorMinWeight is the least that a mirror is charged, which bounds the open files at one for
	// each MiB of the whole cache.
	mirrorMinWeight = 256 << 10
)

// Segment is verified bytes, or a gap. Its exported fields never change.
type Segment struct {
	Bytes []byte
	ETag  string

	value      outcome.Value
	asked      atomic.Bool // by a live viewer
	unrecorded atomic.Bool // it came from a store, and the archive has not taken it since
	requests   atomic.Int32
	file       atomic.Pointer[os.File]
}

func newSegment(body []byte, value outcome.Value) *Segment {
	return &Segment{Bytes: body, ETag: `"` + value.Checksum.String() + `"`, value: value}
}

// IsGap reports whether the slot has no segment.
func (s *Segment) IsGap() bool { return len(s.Bytes) == 0 }

// Mirror returns a file in memory with the same bytes, which the kernel can send without copying
// them, or nil. The file may be closed at any time.
func (s *Segment) Mirror() *os.File { return s.file.Load() }

// justBecameHot counts a request, and is true for one of them.
func (s *Segment) justBecameHot() bool {
	return len(s.Bytes) >= mirrorMinBytes && s.requests.Load() < hotAfter && s.requests.Add(1) == hotAfter
}

// mirror gives a segment its own file. Sockets keep pointing at a file's pages after sendfile has
// returned, so pages are never reused: they are only let go, by closing the file.
func (s *Cache) mirror(segment *Segment) {
	file, err := memoryFile(segment.Bytes)
	if err != nil {
		return // the segment is still served, by copying
	}
	segment.file.Store(file)
	// The weight counts the bytes twice, since the entry also keeps them alive on the heap.
	s.mirrors.Put(segment, segment, max(2*int64(len(segment.Bytes)), mirrorMinWeight))
}

// dropMirror closes the file. A segment that is still in demand earns a new one.
func (s *Segment) dropMirror() {
	_ = s.file.Swap(nil).Close()
	s.requests.Store(0)
}
