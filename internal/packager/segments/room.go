package segments

import (
	"context"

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

// room is the bytes that may be under way. Those who wait for it are served in order. The zero room has no bound.
type room struct{ free *semaphore.Weighted }

func newRoom() room { return room{semaphore.NewWeighted(roomBytes)} }

// take waits for room to read one segment, or its parts. It fails with flight.ErrShed.
func (r room) take(ctx context.Context, parts ...outcome.Choice) (release func(), err error) {
	if r.free == nil {
		return func() {}, nil
	}
	var weight int64
	for _, part := range parts {
		weight = min(weight+max(int64(part.Size), smallRead), largeRead)
	}
	ctx, cancel := context.WithTimeout(ctx, rewindLimits.Queued)
	defer cancel()
	if r.free.Acquire(ctx, weight) != nil {
		return nil, flight.ErrShed
	}
	return func() { r.free.Release(weight) }, nil
}
