package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/test/openbug"
)

// loseEveryRecord starts a notice in region a, and takes its archive and its data folder. It returns a backup of the
// recordings, and one from before they were safeguarded.
func (w *world) loseEveryRecord() (recordings, snapshot string) {
	snapshot = w.recordUnder("a hold")
	recordings = w.backUp("a")
	w.must(os.RemoveAll(filepath.Join(recordings, ownership.Dir)))
	w.safeguard("a hold", false)
	w.stop("a1")
	w.must(os.RemoveAll(w.path("a", "")))
	w.region("a").Packagers[0].Data = w.t.TempDir()
	return recordings, snapshot
}

func (w *world) hasOldSpan(region string) bool {
	_, err := os.Stat(w.path(region, w.trackKey(0, 1)))
	return err == nil
}

func TestABlindClaimSparesABackupForADayAndNotUnderTheFirstFile(t *testing.T) {
	for name, c := range map[string]struct {
		file   uint64
		later  time.Duration
		spared bool
	}{
		"within the day":   {3, ownership.Notice - time.Hour, true},
		"after the day":    {3, ownership.Notice, false},
		"under first file": {1, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				backup, _ := w.loseEveryRecord()
				w.file = c.file
				w.start("a1")
				w.runBesideAnotherChannel(4)
				w.stop("a1")
				w.run(c.later)
				w.copyIn("a", backup)
				w.start("a1")
				if w.runBesideAnotherChannel(6); w.hasOldSpan("a") != c.spared {
					w.t.Errorf("it should be spared: %t", c.spared)
				}
			})
		})
	}
}

func TestABlindClaimGoesOnDeletingWhatItRecords(t *testing.T) {
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention, w.file = testRetention, 3
		w.run(testRetention + 4*spanTime)
		w.start("a1")
		w.run(20 * spanTime)
		w.expectKept("a", w.spanAt(5), w.spanAt(12), false)
	})
}

func TestARegionThatAllOthersKnowToBeNewSparesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention, w.file, w.keep = testRetention, 3, true
		w.start("b1", "c1")
		w.run(testRetention + 4*spanTime)
		w.start("a1")
		if w.run(6 * spanTime); w.hasOldSpan("a") {
			w.t.Error("it keeps the stores' backlog")
		}
	})
}

func TestANoticeOutlastsASnapshotWithOlderNotesThoughNobodyRemembersIt(t *testing.T) {
	inWorld(t, func(w *world) {
		recordings, snapshot := w.loseEveryRecord()
		w.copyIn("a", snapshot)
		w.copyIn("a", recordings)
		w.start("a1")
		if w.runBesideAnotherChannel(6); !w.hasOldSpan("a") {
			openbug.Expect(w.t, "notice-lost-with-every-record", "was deleted").Errorf("what was restored was deleted")
		}
	})
}
