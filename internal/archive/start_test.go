package archive

import (
	"context"
	"testing"

	"lockstep/internal/archive/ownership"
)

func TestAPackagerReadsItsRecordingsWhileItWaitsForASilentRegion(t *testing.T) {
	inWorld(t, func(w *world) {
		w.gap = func(int, int64) bool { return false }
		w.start("a1")
		other := w.start("b1")
		w.run(4 * spanTime)
		other.silent.Store(true)
		w.stop("a1")
		p := w.start("a1")
		w.run(witnessesWithin / 10)
		ctx, cancel := context.WithTimeout(w.t.Context(), witnessesWithin/2)
		defer cancel()
		if _, err := p.Segment(ctx, w.ch, 0, w.ch.First); err != nil {
			w.t.Errorf("a viewer is refused: %v", err)
		}
		if _, err := ownership.Read(ctx, claimed{p.Archive}); err == nil {
			w.t.Error("other regions are served before they have been asked")
		}
	})
}
