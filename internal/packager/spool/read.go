package spool

import (
	"slices"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/outcome"
)

// Get implements segments.Keeper.
func (s *Spool) Get(values []outcome.Value, lend func(size int64, read func([]byte) error) error) [][]byte {
	queued, written, size := make([][]byte, len(values)), map[int]entry{}, int64(0)
	s.mu.Lock()
	for i, value := range values {
		if e := s.entries[value.Digest]; e != nil && e.file == nil {
			queued[i] = e.body
		} else if e != nil {
			written[i], size = *e, size+disk.RoundUp(e.size)
		}
	}
	s.mu.Unlock()
	if len(written) == 0 {
		return queued
	}
	select {
	case s.reads <- struct{}{}:
	default:
		return queued
	}
	all, done := slices.Clone(queued), make(chan struct{})
	go func() {
		defer func() { <-s.reads }()
		defer close(done)
		_ = lend(size, func(memory []byte) error {
			for i, e := range written {
				if body, err := e.file.read(e.offset, e.size, memory); err == nil && values[i].Matches(body) {
					all[i] = body
				}
				memory = memory[disk.RoundUp(e.size):]
			}
			return nil
		})
	}()
	select {
	case <-done:
		return all
	case <-time.After(readWithin):
		return queued
	}
}
