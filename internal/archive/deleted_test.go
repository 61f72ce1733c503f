package archive

import (
	"testing"

	"lockstep/test/openbug"
)

func TestADeletedChannelsRecordingExpires(t *testing.T) {
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention = 20 * spanTime
		w.recordAndArchive("a1", "b1")
		w.log.mu.Lock()
		w.log.archived = nil
		w.log.mu.Unlock()
		w.runBesideAnotherChannel(30)
		if _, kept := w.files("a")[w.trackKey(0, 2)]; kept {
			openbug.Expect(w.t, "deleted-channel-never-expires", "outlasts the retention").Error("its recording outlasts the retention")
			w.archive(w.ch) // once it is put back, it must expire
			w.runBesideAnotherChannel(12)
		}
		w.expectKept("a", w.ch.First, w.ch.End, false)
	})
}
