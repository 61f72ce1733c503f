package ingest

import "slices"

// Encoders disagree on what a fragment's sequence number means. It may be constant, start again with each segment, skip,
// or be shared between tracks. So a number never places a chunk or vouches for one. It can only condemn a finished copy, on
// two signs together: the copy's count leaps further than one encoder's could, and lands on that of a copy with other bytes.

// count is what a copy's fragments were numbered. 0 stands for a number that is not known.
type count struct {
	opening, latest uint32
	leaps           []uint32 // the numbers on which it landed; at most one for a frame
}

// countChunk notes the number of a chunk that goes into the copy. One that has repeated frames has proved itself, whatever its number.
func (a *assembly) countChunk(number uint32, proved bool) {
	step := int64(int32(number - a.latest))
	// Even a count of milliseconds, or of every track's frames, moves by less within a slot.
	far := max(step, -step) > a.ref.Channel.SegmentDuration().Milliseconds()
	switch {
	case len(a.frames) == 0:
		a.opening = number
	case far && !proved && number != 0 && a.latest != 0:
		a.leaps = append(a.leaps, number)
	}
	a.latest = number
}

// isMixed reports whether a copy holds a chunk that another encoder of its slot numbered. That one has at most a fragment for each frame.
func (t *Track) isMixed(a *assembly) bool {
	for _, other := range t.unfinished {
		follows := func(number uint32) bool { return number != other.opening && int64(number-other.opening) < other.wanted }
		if other.opening != 0 && slices.ContainsFunc(a.leaps, follows) && a.rivals(other) {
			return true
		}
	}
	return false
}
