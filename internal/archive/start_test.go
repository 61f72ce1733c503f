package archive

import (
	"context"
	"testing"
	"time"
)

func TestAPackagerReadsItsRecordingsAtOnceThoughARegionIsSilent(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.gap = func(int, int64) bool { return false }
		w.start("a1")
		other := w.start("b1")
		w.run(4 * spanTime)
		other.silent.Store(true)
		w.stop("a1")
		p := w.start("a1")
		w.run(200 * time.Millisecond)
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
		defer cancel()
		if _, err := p.Segment(ctx, w.ch, 0, w.ch.First); err != nil {
			w.t.Errorf("a viewer is refused: %v", err)
		}
	})
}
