package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/control/catalog"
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

func TestANoticeKeepsABackupForItsDayThoughTheRegionHasLostEverything(t *testing.T) {
	t.Parallel()
	for later, kept := range map[time.Duration]bool{catalog.Notice - time.Hour: true, catalog.Notice: false} {
		inWorld(t, func(w *world) {
			backup, _ := w.loseEveryRecord()
			w.start("a1")
			w.runBesideAnotherChannel(4)
			w.stop("a1")
			w.run(later)
			w.copyIn("a", backup)
			w.start("a1")
			if w.runBesideAnotherChannel(6); w.hasOldSpan("a") != kept {
				w.t.Errorf("after %s it should be kept: %t", later, kept)
			}
		})
	}
}

func TestRecordingsThatTheCatalogDidNotKnowAreSparedUntilConfirmed(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*world){
		"with no ownership record": func(w *world) { w.must(os.RemoveAll(w.path("a", ownership.Dir))) },
		"claimed long ago":         func(w *world) { w.run(claimedWithin) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.onlyRegions(1)
				w.endAfter(12)
				w.start("a1")
				w.run(15 * spanTime)
				w.stop("a1")
				before(w)

				w.log, w.region("a").Archive.Retention = &book{w: w}, testRetention
				p := w.start("a1")
				if w.runBesideAnotherChannel(6); !w.hasOldSpan("a") || p.Status().ReprievedUntil.IsZero() {
					w.t.Fatalf("it is not spared: %+v", p.Status())
				}
				w.confirmRetention("a")
				if w.runBesideAnotherChannel(3); w.hasOldSpan("a") || !p.Status().ReprievedUntil.IsZero() {
					w.t.Errorf("it is still spared: %+v", p.Status())
				}
			})
		})
	}
}

func TestARegionThatStartsLateAndAloneDeletesWhatItRecords(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.region("a").Archive.Retention = testRetention
		w.run(testRetention + 4*spanTime)
		w.start("a1")
		w.run(20 * spanTime)
		w.expectKept("a", w.spanAt(5), w.spanAt(12), false)
	})
}

func TestAnEmptyArchiveSparesNothing(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.region("a").Archive.Retention, w.keep = testRetention, true
		w.start("b1", "c1")
		w.run(testRetention + 4*spanTime)
		w.start("a1")
		if w.run(6 * spanTime); w.hasOldSpan("a") {
			w.t.Error("it keeps the stores' backlog")
		}
	})
}

func TestANoticeOutlastsASnapshotWithOlderNotesThoughNobodyRemembersIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		recordings, snapshot := w.loseEveryRecord()
		w.copyIn("a", snapshot)
		w.copyIn("a", recordings)
		w.start("a1")
		if w.runBesideAnotherChannel(6); !w.hasOldSpan("a") {
			w.t.Errorf("what was restored was deleted")
		}
	})
}
