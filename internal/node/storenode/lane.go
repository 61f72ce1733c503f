package storenode

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

var errBusy = errors.New("too many reads are waiting already")

// lane is a share of something scarce, with a queue that is bounded in length and in time.
type lane struct {
	share    *semaphore.Weighted
	maxQueue int64
	maxWait  time.Duration
	queue    atomic.Int64
}

func newLane(share, maxQueue int64, maxWait time.Duration) *lane {
	return &lane{share: semaphore.NewWeighted(share), maxQueue: maxQueue, maxWait: maxWait}
}

// enter takes an amount, to be given back with leave, or fails with errBusy.
func (l *lane) enter(ctx context.Context, amount int64) error {
	if l.share.TryAcquire(amount) {
		return nil
	}
	defer l.queue.Add(-1)
	if l.queue.Add(1) > l.maxQueue {
		return errBusy
	}
	ctx, cancel := context.WithTimeout(ctx, l.maxWait)
	defer cancel()
	if l.share.Acquire(ctx, amount) != nil {
		return errBusy
	}
	return nil
}

func (l *lane) leave(amount int64) { l.share.Release(amount) }
