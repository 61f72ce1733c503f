package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/spread"
)

const testSpread = 3

// spreadOver starts region a on several folders, and returns that of the world's channel, which is not the first.
func (w *world) spreadOver() (p *packager, place string) {
	w.region("a").Archive.Spread = testSpread
	at := spread.PlaceOf(w.ch.Name, testSpread)
	if at == 0 {
		w.t.Fatal("the channel lies with the notes")
	}
	p = w.start("b1", "c1", "a2", "a1")
	w.run(8 * spanTime)
	return p, w.region("a").Archive.Places()[at].Dir
}

func (w *world) claimOf(region string) ownership.Claim {
	w.t.Helper()
	c, err := ownership.Read(w.t.Context(), w.reader(region))
	w.must(err)
	return c
}

func (w *world) expectCaughtUp(region string) {
	w.t.Helper()
	if r := w.verify(region, false); r.From != w.ch.First || w.now()-r.To > 3*testSpan || len(r.Findings) > 0 || w.now()-w.below(region) > 3*testSpan {
		w.t.Fatalf("it has reported below %d of %d, and has %+v", w.below(region), w.now(), r)
	}
}

func TestASpreadArchiveIsAnotherOnceOnePlaceIsUnmounted(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		_, place := w.spreadOver()
		w.expectCaughtUp("a")
		first := w.claimOf("a").ID
		if found, _ := filepath.Glob(w.path("a", "*/"+w.ch.Name)); len(found) != 1 || filepath.Dir(found[0]) != place {
			w.t.Fatalf("the channel lies in %v", found)
		}

		w.must(os.Rename(place, place+".away"))
		w.run(6 * spanTime)
		var reported uint64
		w.locked(func() { reported = w.archived["a"].id })
		if second := w.claimOf("a").ID; second == first || reported != uint64(second) {
			w.t.Fatalf("it was %s, is %s, and reports on %x", first, second, reported)
		}
		w.expectCaughtUp("a")

		w.stop("a1", "a2")
		w.must(os.RemoveAll(place))
		w.must(os.Rename(place+".away", place))
		w.start("a1")
		w.run(6 * spanTime)
		if w.expectCaughtUp("a"); w.claimOf("a").ID != first {
			w.t.Error("with its disk back, it is not the first archive")
		}
	})
}

func TestARollbackOfOnePlaceOfASpreadArchiveIsNoticed(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(12)
		p, place := w.spreadOver()
		backup := filepath.Join(w.t.TempDir(), "backup")
		w.must(os.CopyFS(backup, os.DirFS(place)))
		w.run(8 * spanTime)
		if p.rolledBack.Load() {
			w.t.Fatal("a rollback is seen where there was none")
		}
		w.must(os.RemoveAll(place))
		w.must(os.Rename(backup, place))
		if w.run(12 * spanTime); !p.rolledBack.Load() {
			w.t.Error("the rollback is not seen")
		}
		w.expectCaughtUp("a")
	})
}

func TestASpreadArchiveTakesNoPlaceOfAnotherRegion(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		_, place := w.spreadOver()
		w.stop("a1", "a2")
		theirs := w.claimOf("b")
		w.must(os.RemoveAll(place))
		w.must(os.Symlink(w.region("b").Archive.Dir, place))
		p := w.start("a1")
		w.run(3 * spanTime)
		if trouble := p.Archive.trouble.Load(); trouble == nil || !strings.Contains(trouble.cause.Error(), "check what is mounted") || p.reportsOn.Load() != 0 {
			w.t.Errorf("its trouble is %v", trouble)
		}
		if _, err := audit.ConfirmOwner(w.t.Context(), w.cluster, *w.region("a"), w); err == nil || w.claimOf("b") != theirs {
			w.t.Errorf("an operator has taken it: %v", err)
		}
	})
}

func TestASpreadArchiveKeepsItsIdThroughARenameThatIsCutOff(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		_, place := w.spreadOver()
		w.stop("a1", "a2")
		store, err := spread.Open(w.region("a").Archive)
		w.must(err)
		before, claimFile := w.claimOf("a"), filepath.Join(place, ownership.ClaimKey)
		unrenamed, err := os.ReadFile(claimFile)
		w.must(err)
		renamed := before
		renamed.Region = "arctic"
		w.must(renamed.Impose(w.t.Context(), store))
		w.must(os.WriteFile(claimFile, unrenamed, 0o600))
		if w.claimOf("a") != before {
			w.t.Errorf("half way it is %+v", w.claimOf("a"))
		}
		if w.must(renamed.Impose(w.t.Context(), store)); w.claimOf("a") != renamed {
			w.t.Errorf("in the end it is %+v", w.claimOf("a"))
		}
	})
}
