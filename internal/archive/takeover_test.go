package archive

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/plan/config"
)

// startPair starts region a: the owner of the world's channel, and its deputy, which owns a twin of it.
func (w *world) startPair() (owner, deputy *packager) {
	names := []string{"a1", "a2"}
	first := config.Rendezvous(w.ch.Name, names)
	twin := *w.ch
	for i := 0; config.Rendezvous(twin.Name, names) == first; i++ {
		twin.Name = fmt.Sprint("twin", i)
	}
	w.keep, w.cluster.Channels = true, append(w.cluster.Channels, &twin)
	return w.start(first), w.start(map[string]string{"a1": "a2", "a2": "a1"}[first])
}

func TestASlowArchiveGetsNoSecondWriter(t *testing.T) {
	t.Parallel()
	for _, fails := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.endAfter(8)
			var writing, most atomic.Int32
			w.inject(func(_, op, key string) error {
				if op != "put" || strings.HasPrefix(key, ownership.Dir) {
					return nil
				}
				if strings.HasPrefix(key, w.ch.Name) {
					most.Store(max(most.Load(), writing.Add(1)))
					defer writing.Add(-1)
				}
				if time.Sleep(4 * spanTime); fails {
					return errInjected
				}
				return nil
			})
			w.startPair()
			if w.run(40 * spanTime); most.Load() != 1 {
				w.t.Errorf("%d packagers wrote the channel at once", most.Load())
			}
			w.inject(nil)
			w.run(10 * spanTime)
			w.expectWhole("a")
		})
	}
}

func TestAnOwnerThatAnswersButCannotWriteIsRelieved(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(20)
		owner, _ := w.startPair()
		owner.broken.Store(true)
		for range 30 {
			if w.run(spanTime); w.now()-max(w.below("a"), w.ch.First) > (stuckSpans+5)*testSpan {
				w.t.Fatalf("the archive is at slot %d of %d", w.below("a"), w.now())
			}
		}
		w.expectWhole("a")
	})
}

func TestADeadOwnerIsRelievedThoughThePlanKeepsChanging(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		inWorld(t, func(w *world) {
			owner, _ := w.startPair()
			w.run(2 * spanTime)
			if hangs {
				owner.silent.Store(true)
				owner.broken.Store(true)
			} else {
				w.stop(owner.name)
			}
			for range 8 * spanTime / time.Second {
				w.change(func() {}) // as each booking does
				w.run(time.Second)
			}
			if behind := w.now() - w.below("a"); behind > 3*testSpan {
				w.t.Errorf("hangs: %t; the archive is %d slots behind", hangs, behind)
			}
		})
	}
}

func TestNothingIsOverdueInAHealthyRegion(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		owner, deputy := w.startPair()
		for range 60 {
			if w.run(time.Second); max(owner.Status().Waiting, deputy.Status().Waiting) > 1 {
				w.t.Fatalf("%+v\n%+v", owner.Status(), deputy.Status())
			}
		}
		w.inject(func(string, string, string) error { return errInjected })
		if w.run(5 * spanTime); owner.Status().Waiting < (3 * spanTime).Seconds() {
			w.t.Errorf("with the archive down: %+v", owner.Status())
		}
	})
}
