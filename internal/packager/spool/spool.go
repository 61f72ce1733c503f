// Package spool keeps what an owner has fetched until its archive has had time to take it, so that no
// byte crosses the wide area twice.
//
// A span of an owner's channels is gigabytes, so the bytes go to files. They are never synced, since a
// spool is only a cache.
// Whatever goes wrong, be it a full, slow or lying disk, costs a second fetch and nothing else.
package spool

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/outcome"
)

const (
	// maxQueued bounds the bytes that wait for a slow disk.
	maxQueued = 256 << 20
	// A Get that takes longer than readWithin is left behind, and at most maxReads are under way.
	readWithin = 250 * time.Millisecond
	maxReads   = 64
)

// Spool holds segments by their content. It is safe for concurrent use.
type Spool struct {
	Skipped atomic.Int64 // segments that it could not keep

	dir   string
	wake  chan struct{}
	reads chan struct{}

	mu      sync.Mutex
	keepFor time.Duration
	entries map[outcome.Digest]*entry
	queue   []*entry
	queued  int64
	used    int64

	// Only Run touches these.
	files []*file // oldest first
	stage []byte
}

// entry is a segment, in memory until it has been written.
type entry struct {
	digest       outcome.Digest
	body         []byte
	file         *file
	offset, size int64
}

// New returns a Spool that keeps nothing until KeepFor and Run are called.
func New(dir string) *Spool {
	return &Spool{dir: dir, wake: make(chan struct{}, 1), reads: make(chan struct{}, maxReads), entries: map[outcome.Digest]*entry{}}
}

// KeepFor sets how long a segment stays.
func (s *Spool) KeepFor(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepFor = d
}

// Used returns the bytes on disk.
func (s *Spool) Used() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used
}

// Put keeps a segment, whose bytes must not change. It does not block.
func (s *Spool) Put(value outcome.Value, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries[value.Digest] != nil {
		return
	}
	if s.queued+int64(len(body)) > maxQueued {
		s.Skipped.Add(1)
		return
	}
	e := &entry{digest: value.Digest, body: body, size: int64(len(body))}
	s.entries[e.digest], s.queue, s.queued = e, append(s.queue, e), s.queued+int64(len(body))
	if s.queued > maxQueued/16 { // less waits for Run's own pace, which saves waking it
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// Run writes what is put and drops what is old, until ctx ends. It tells failed of the disk's errors.
func (s *Spool) Run(ctx context.Context, failed func(error)) {
	ticker := time.NewTicker(fileEvery / 4)
	defer ticker.Stop()
	defer s.dropOlder(0)
	s.stage = disk.Aligned(stageBytes)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.wake:
		}
		s.mu.Lock()
		queue, keepFor := s.queue, s.keepFor
		s.queue = nil
		s.mu.Unlock()
		s.dropOlder(keepFor + fileEvery)
		for _, e := range queue {
			if err := s.write(e); err != nil {
				s.Skipped.Add(1)
				failed(err)
			}
		}
	}
}

func (s *Spool) write(e *entry) error {
	var offset int64
	f, err := s.newest(len(e.body) >= directFrom)
	if err == nil {
		offset, err = f.add(e.body, s.stage)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued -= e.size; err != nil {
		delete(s.entries, e.digest)
		return err
	}
	e.body, e.file, e.offset = nil, f, offset
	f.entries, s.used = append(f.entries, e), s.used+e.size
	return nil
}

func (s *Spool) newest(direct bool) (*file, error) {
	for _, f := range slices.Backward(s.files) {
		if time.Since(f.madeAt) >= fileEvery {
			break
		} else if f.direct == direct {
			return f, nil
		}
	}
	f, err := newFile(s.dir, direct)
	if err == nil {
		s.files = append(s.files, f)
	}
	return f, err
}

func (s *Spool) dropOlder(age time.Duration) {
	for len(s.files) > 0 && time.Since(s.files[0].madeAt) >= age {
		f := s.files[0]
		s.files[0], s.files = nil, s.files[1:]
		s.mu.Lock()
		for _, e := range f.entries {
			delete(s.entries, e.digest)
			s.used -= e.size
		}
		s.mu.Unlock()
		_ = f.Close() // nothing in it is wanted
	}
}
