package segments

import (
	"sync"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/spare"
	"lockstep/internal/protocol/wire"
)

const (
	// runBufferBytes holds a run even if each of its segments starts at a disk's block.
	runBufferBytes = wire.MaxRunBytes + wire.MaxRun*disk.Block
	// From alignedFrom bytes, memory is such that a disk can read or write it without a copy.
	alignedFrom = 64 << 10
)

type runBuffer [runBufferBytes]byte

var runBuffers = spare.New(func() *runBuffer { return (*runBuffer)(disk.Aligned(runBufferBytes)) })

// Scratch owns the memory of what Record returned. The archive reads every published byte once, so
// fresh memory for each run would keep the collector and the kernel's page tables busy.
type Scratch struct {
	mu      sync.Mutex // a race's loser may still finish
	buffers []*runBuffer
}

// Release ends the use of all that Record has returned with this Scratch.
func (s *Scratch) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.buffers {
		runBuffers.Put(b)
	}
	s.buffers = nil
}

// fill calls read with size bytes of memory, which the Scratch owns afterwards. A nil Scratch uses
// fresh memory, which is the caller's to keep.
func (s *Scratch) fill(size int64, read func([]byte) error) error {
	switch {
	case size < alignedFrom:
		return read(make([]byte, size))
	case s == nil, size > runBufferBytes, size < runBufferBytes/16:
		return read(disk.Aligned(disk.RoundUp(size))[:size])
	}
	b := runBuffers.Get()
	err := read(b[:size])
	s.mu.Lock()
	defer s.mu.Unlock()
	s.buffers = append(s.buffers, b)
	return err
}
