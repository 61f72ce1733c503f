package archive

import (
	"sync/atomic"
	"testing"
	"time"
)

// expectOneKeeper runs for a minute, in which one packager should copy the plan at its usual pace.
func (w *world) expectOneKeeper(copies *atomic.Int64) {
	w.t.Helper()
	before := copies.Load()
	w.run(time.Minute)
	made, usual := copies.Load()-before, int64(time.Minute/maxBackoff)
	if made < usual/2 || made > usual+1 {
		w.t.Errorf("the plan was copied %d times in a minute, want about %d", made, usual)
	}
}

func TestThePlanIsCopiedWhicheverPackagerIsDown(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		var copies atomic.Int64
		w.log.copyImage = func() { copies.Add(1) }
		w.start("a1", "a2")
		for _, name := range []string{"a1", "a2"} {
			w.expectOneKeeper(&copies)
			w.stop(name)
			w.expectOneKeeper(&copies)
			w.start(name)
		}
	})
}

func TestOneSlowCopyOfThePlanDoesNotPutOffTheNext(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		var copies atomic.Int64
		w.log.copyImage = func() {
			if copies.Add(1) == 1 {
				time.Sleep(4 * time.Second)
			}
		}
		w.start("a1", "a2")
		w.expectOneKeeper(&copies)
	})
}
