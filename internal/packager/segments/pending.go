package segments

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/outcome"
)

// A packager that has just started, or come out of a pause, lists its live window before it has heard the older outcomes.
// Another packager has listed those slots, and no archive may have them yet.

const recheckPendingEvery = 50 * time.Millisecond

var pendingLimits = flight.Limits{Running: 2048, Jobs: 2048, Callers: 16 << 10, Timeout: 5 * time.Second}

// withoutOutcome takes a segment from an archive, or from the stores once its outcome comes, whichever is first.
func (s *Cache) withoutOutcome(r read, done func(*Segment, error)) {
	var (
		answer     sync.Once
		failures   atomic.Int32
		archiveErr error
	)
	finish := func(segment *Segment, err error) {
		if err == nil {
			answer.Do(func() { done(segment, nil) })
		} else if failures.Add(1) == 2 {
			done(nil, archiveErr)
		}
	}
	s.fromArchive(r, true, func(segment *Segment, err error) {
		archiveErr = err
		finish(segment, err)
	})
	s.awaited.Do(r.key(), func(ctx context.Context) (outcome.Choice, error) { return s.awaitOutcome(ctx, r) }, func(choice outcome.Choice, err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		decided := r
		decided.chosen = known(choice)
		s.load(decided, finish)
	})
}

func (s *Cache) awaitOutcome(ctx context.Context, r read) (outcome.Choice, error) {
	for {
		pending := s.sources.IsPending(r.Ref)
		choice, known := r.chosen()
		if known {
			return choice, nil
		}
		if !pending || ctx.Err() != nil || s.cached(r.key()) != nil {
			return choice, errForgotten
		}
		time.Sleep(recheckPendingEvery)
	}
}
