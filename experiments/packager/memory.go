package main

import (
	"sync"
	"time"

	"lockstep/internal/outcome"
)

// memory is a segments.Keeper on the heap.
type memory struct {
	keepFor time.Duration
	bodies  sync.Map
}

func (m *memory) Put(value outcome.Value, body []byte) {
	m.bodies.Store(value, body)
	time.AfterFunc(m.keepFor, func() { m.bodies.Delete(value) })
}

func (m *memory) Get(values []outcome.Value, _ func(int64, func([]byte) error) error) [][]byte {
	bodies := make([][]byte, len(values))
	for i, value := range values {
		kept, _ := m.bodies.Load(value)
		bodies[i], _ = kept.([]byte)
	}
	return bodies
}
