package archive

import (
	"os"
	"testing"
	"time"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

// expireArchived lets an archived channel expire in both regions, and returns a func that copies region a's back from a backup.
func (w *world) expireArchived() (restore func()) {
	w.cluster.Regions = w.cluster.Regions[:2]
	w.region("a").Archive.Retention, w.region("b").Archive.Retention = 20*spanTime, 20*spanTime
	w.recordAndArchive("a1", "b1")
	backup, folder := w.t.TempDir(), w.path("a", w.ch.Name)
	w.must(os.CopyFS(backup, os.DirFS(folder)))
	w.runBesideAnotherChannel(30)
	w.expectKept("a", w.ch.First, w.ch.End, false)
	return func() {
		w.must(os.RemoveAll(folder))
		w.must(os.CopyFS(folder, os.DirFS(backup)))
	}
}

func (w *world) holdArchived() {
	held := *w.ch
	held.Holds = []config.Hold{w.holdOver(w.ch.First, w.ch.End)}
	w.archive(&held)
	w.run(150 * time.Second)
}

func (w *world) expectOwed() {
	w.t.Helper()
	if reconcile.Explain(w.grid(), w.log.Catalog().Terms(w.ch.Name), w.spanAt(2)) == reconcile.Expired {
		w.t.Error("the span's loss passes for expiry")
	}
}

func TestARestoredSpanThatAViewerHasPlayedIsOwedThoughItIsLostBeforeTheLogHears(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		restore := w.expireArchived()
		w.holdArchived()
		restore()
		w.packagers["a1"].CatalogOf = func(string) *catalog.State { return w.log.Catalog() }
		w.log.deaf.Store(true)
		_, err := w.packagers["a1"].Rows(w.t.Context(), w.ch, w.spanAt(2), w.spanAt(3))
		w.must(err)
		w.run(2 * time.Second)
		w.removeSpan("a", 2)
		w.log.deaf.Store(false)
		w.run(2 * time.Second)
		w.expectOwed()
		if w.packagers["a1"].session.Load().nextRegained() != nil {
			w.t.Error("it goes on telling the log")
		}
	})
}
