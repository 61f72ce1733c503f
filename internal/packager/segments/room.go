package segments

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/base/flight"
	"lockstep/internal/outcome"
)

// Rewinds are bounded by their bytes, since a small one spends its time on the round trip and takes little of
// the memory and the link that live reads need. A read counts as at least smallRead, for its connection, and at
// most largeRead, so that largeReads of any size go on at once.
const (
	smallRead, largeRead = 64 << 10, 512 << 10
	largeReads           = 24
	roomBytes            = largeReads * largeRead
)

// rewindBytes bounds the memory of rewinds' reads, and of their joins, however large the segments are.
const rewindBytes = largeReads * (8 << 20)

// room is the bytes that may be under way. Those who wait for it are served in order.
type room struct {
	link   *semaphore.Weighted // of roomBytes; nil for live reads
	memory *semaphore.Weighted
	size   int64 // of memory; a larger segment goes alone
	waits  time.Duration
}

func newRewindRoom() room {
	return room{semaphore.NewWeighted(roomBytes), semaphore.NewWeighted(rewindBytes), rewindBytes, rewindLimits.Queued}
}

func newLiveRoom(size int64) room {
	return room{nil, semaphore.NewWeighted(size), size, liveLimits.Queued}
}

// take waits for room to read one segment, or its parts. It fails with flight.ErrShed.
func (r room) take(ctx context.Context, parts ...outcome.Choice) (release func(), err error) {
	var weight, size int64
	for _, part := range parts {
		weight, size = min(weight+max(int64(part.Size), smallRead), largeRead), min(size+int64(part.Size), r.size)
	}
	if r.link == nil && r.memory.TryAcquire(size) { // as nearly all live reads do, with no timer
		return func() { r.memory.Release(size) }, nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.waits)
	defer cancel()
	if r.memory.Acquire(ctx, size) != nil {
		return nil, flight.ErrShed
	}
	if r.link == nil {
		return func() { r.memory.Release(size) }, nil
	}
	if r.link.Acquire(ctx, weight) != nil {
		r.memory.Release(size)
		return nil, flight.ErrShed
	}
	return func() {
		r.link.Release(weight)
		r.memory.Release(size)
	}, nil
}
