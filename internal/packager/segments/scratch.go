package segments

import (
	"sync"

	"lockstep/internal/base/buffers"
	"lockstep/internal/base/disk"
	"lockstep/internal/base/spare"
	"lockstep/internal/protocol/wire"
)

const (
	// runBufferBytes holds a run even if each of its segments starts at a disk's block.
	runBufferBytes = wire.MaxRunBytes + wire.MaxRun*disk.Block
	// From alignedFrom bytes, memory is such that a disk can read or write it without a copy.
	alignedFrom = 64 << 10
	// Many runs below smallRun are read at once, so each takes only the memory that it needs.
	smallRun = runBufferBytes / 8
)

type runBuffer [runBufferBytes]byte

var runBuffers = spare.New(func() *runBuffer { return (*runBuffer)(disk.Aligned(runBufferBytes)) })

// Scratch owns the memory of what Record returned. The archive reads every published byte once, so
// fresh memory for each run would keep the collector and the kernel's page tables busy.
type Scratch struct {
	mu   sync.Mutex // a race's loser may still finish
	lent []func()   // each gives some memory back
}

// Release ends the use of all that Record has returned with this Scratch.
func (s *Scratch) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, giveBack := range s.lent {
		giveBack()
	}
	s.lent = nil
}

// fill calls read with size bytes of memory, which the Scratch owns afterwards. A nil Scratch uses
// fresh memory, which is the caller's to keep.
func (s *Scratch) fill(size int64, read func([]byte) error) error {
	var memory []byte
	switch {
	case s == nil && size < alignedFrom:
		memory = make([]byte, size)
	case s == nil, size > runBufferBytes:
		memory = disk.Aligned(disk.RoundUp(size))
	case size < smallRun:
		var room []byte
		memory, room = disk.Borrow(size)
		defer s.own(func() { buffers.Put(room) })
	default:
		b := runBuffers.Get()
		memory = b[:]
		defer s.own(func() { runBuffers.Put(b) })
	}
	return read(memory[:size])
}

func (s *Scratch) own(giveBack func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lent = append(s.lent, giveBack)
}
