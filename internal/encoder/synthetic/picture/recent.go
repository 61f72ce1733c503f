package picture

import (
	"sync"
	"sync/atomic"

	"lockstep/internal/media/h264"
)

// recentSlices has the P slices of the last few seconds, each at its frame's number modulo the length. Channels of one
// format show the same bar code in the same frame, so among hundreds of them nearly every slice has been made already.
type recentSlices [256]atomic.Pointer[madeSlice]

type madeSlice struct {
	key   sliceKey
	bytes []byte
}

// sliceKey is all that a P slice of a given format depends on.
type sliceKey struct {
	frame    int64
	position int
	tuning   uint8
}

var recentByFormat sync.Map // of h264.Format to *recentSlices

func recentOf(f h264.Format) *recentSlices {
	recent, found := recentByFormat.Load(f)
	if !found {
		recent, _ = recentByFormat.LoadOrStore(f, new(recentSlices))
	}
	return recent.(*recentSlices)
}

func (h *video) appendRecentP(dst []byte, s sample, bars int) []byte {
	place, key := &h.recent[uint8(s.mark.Frame)], sliceKey{s.mark.Frame, s.position, s.tuning}
	made := place.Load()
	if made == nil || made.key != key {
		made = &madeSlice{key, h.appendP(make([]byte, 0, usualSlice), s, bars)}
		place.Store(made)
	}
	return append(dst, made.bytes...)
}

// usualSlice is enough bytes for most.
const usualSlice = 96
