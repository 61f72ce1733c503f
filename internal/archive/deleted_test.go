package archive

import (
	"testing"
)

func (w *world) deleteChannel() {
	deleted := *w.ch
	deleted.Deleted = true
	w.archive(&deleted)
}

func TestADeletedChannelsRecordingExpires(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention = 20 * spanTime
		w.recordAndArchive("a1", "b1")
		w.deleteChannel()
		w.runBesideAnotherChannel(9)
		w.expectKept("a", w.ch.First, w.ch.End, true)
		w.runBesideAnotherChannel(21)
		w.expectKept("a", w.ch.First, w.ch.End, false)
		w.expectKept("b", w.ch.First, w.ch.End, true)
	})
}

func TestADeletedChannelsFilesMayBeRemovedByHand(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.recordAndArchive("a1", "b1")
		w.deleteChannel()
		w.stop("a1")
		w.removeSpan("a", 2)
		p := w.start("a1")
		w.runBesideAnotherChannel(20)
		w.expectKept("a", w.spanAt(2), w.spanAt(3), false)
		if status := p.Status(); status.Holed+status.Filling > 0 {
			w.t.Errorf("its status is %+v", status)
		}
	})
}
