package web

import (
	"testing"
	"time"
)

func TestWorkersThatNeverRunOutOfWorkGetHelpThoughNoLoopHasWaited(t *testing.T) {
	const now = time.Hour
	for busyFor, helped := range map[time.Duration]bool{fullAfter - 1: false, fullAfter: true} {
		all, err := newWorkers(2, func() (*loop, error) { return newLoop(&Server{}, newBacklog(1<<20), nil) })
		if err != nil {
			t.Fatal(err)
		}
		all.mu.Lock()
		all.awake, all.spareAt = 1, now-busyFor
		all.enqueue(all.loops[0], now)
		all.helpIfLate(now)
		if (all.awake == 2) != helped {
			t.Errorf("after %v, %d workers are awake", busyFor, all.awake)
		}
		all.stopped = true
		all.mu.Unlock()
		all.helpers.Wait()
		all.close()
	}
}
