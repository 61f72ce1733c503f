package archive

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// change gives every running packager a changed cluster file.
func (w *world) change(edit func()) {
	next := *w.cluster
	next.Regions = slices.Clone(next.Regions)
	w.cluster = &next
	edit()
	w.log.follow()
	for _, p := range w.packagers {
		p.config.Set(w.cluster)
	}
}

func (w *world) expectRefused(p *packager, cause string) {
	w.t.Helper()
	if status := p.Status(); !status.Refused || !strings.Contains(status.Problem, cause) {
		w.t.Fatalf("wanted a refusal that says %q: %+v", cause, status)
	}
}

func TestOnePlaceUnderTwoNamesCountsOnce(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.start("a1")
		w.run(spanTime)
		w.must(os.Symlink(w.path("a", ""), w.path("b", "")))
		second := w.start("b1")
		w.run(8 * spanTime)
		w.expectRefused(second, "region a's archive")
		if _, err := audit.ConfirmOwner(w.t.Context(), w.cluster, *w.region("b"), w); err == nil || w.lowWatermark() != w.ch.First {
			w.t.Errorf("confirming gave %v, and the stores have freed %d slots", err, w.lowWatermark()-w.ch.First)
		}
	})
}

func TestAnotherClustersArchiveIsNeitherWrittenNorServed(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(8)
		w.start("a1")
		w.run(4 * spanTime)
		w.stop("a1")
		w.id, w.archived = "staging", map[string]report{}
		before, p := w.files("a"), w.start("a1")
		w.run(4 * spanTime)
		w.expectRefused(p, "of cluster ours")
		if _, err := p.Segment(w.t.Context(), w.ch, 0, w.ch.First+1); err == nil || len(w.archived) > 0 || !maps.Equal(before, w.files("a")) {
			w.t.Fatalf("it was used: %v, %v", err, w.archived)
		}
		if _, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region("a"), w, false); err == nil {
			w.t.Fatal("it can be verified")
		}
		_, err := audit.ConfirmOwner(w.t.Context(), w.cluster, *w.region("a"), w)
		w.must(err)
		w.run(5 * spanTime)
		w.expectWhole("a")
	})
}

// Region a was behind, and b's packager starts on an empty mount point.
func TestARecoveryDoubtsANewArchiveUntilTheRecordingHasPassedItsStart(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		doubted := func() []string {
			recorded, _, err := audit.Recorded(w.t.Context(), w.cluster, w, w.ch)
			w.must(err)
			return audit.FindReplaced(w.t.Context(), w.cluster, w).Beyond(w.ch, recorded)
		}
		w.start("a1", "b1")
		w.run(6*spanTime + time.Minute)
		if regions := doubted(); len(regions) > 0 {
			w.t.Fatalf("with nothing replaced, it doubts %v", regions)
		}
		w.stop("a1")
		w.run(4 * spanTime)
		w.stop("b1")
		w.must(os.RemoveAll(w.path("b", "")))
		w.start("a1", "b1")
		w.run(time.Second)
		if regions := doubted(); !slices.Equal(regions, []string{"b"}) {
			w.t.Fatalf("it doubts %v", regions)
		}
		w.run(6*spanTime + w.cluster.MaxSourceSkew)
		if regions := doubted(); len(regions) > 0 {
			w.t.Fatalf("long after, it still doubts %v", regions)
		}
	})
}

// Region b records on its bare mount point for a while, at the end alone, and comes back with its first archive mounted.
func TestARecoveryDoubtsARegionThatIsBackOnItsOlderArchive(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		dir := w.path("b", "")
		w.start("a1", "b1")
		w.run(6*spanTime + time.Minute)
		w.stop("a1", "b1")
		w.must(os.Rename(dir, dir+".first"))
		w.start("b1", "a1")
		w.run(6*spanTime + time.Minute)
		w.stop("a1")
		w.run(4 * spanTime)
		w.stop("b1")
		hidden := w.below("b")
		w.must(os.Rename(dir, dir+".second"))
		w.must(os.Rename(dir+".first", dir))
		w.start("a1").cutOff.Store(true)
		w.start("b1").cutOff.Store(true)
		w.run(time.Second)

		known := w.log.Catalog().Regions["b"].Archives
		recorded, silent, err := audit.Recorded(w.t.Context(), w.cluster, w, w.ch)
		w.must(err)
		if len(known) != 2 || len(silent) > 0 || recorded.Below >= hidden {
			w.t.Fatalf("a knows %v of b, %v are silent, and the archives reach %d, the hidden one %d", known, silent, recorded.Below, hidden)
		}
		if !slices.Contains(audit.FindReplaced(w.t.Context(), w.cluster, w).Beyond(w.ch, recorded), "b") {
			w.t.Errorf("b is trusted, though only its other archive has slots %d to %d", recorded.Below, hidden)
		}
		w.stop("a1", "b1")
		w.start("a1", "b1")
		w.run(6*spanTime + time.Minute)
		w.expectDoubted()
	})
}

// expectDoubted asks the archives as `lockstep recover` does.
func (w *world) expectDoubted(regions ...string) {
	w.t.Helper()
	replaced := audit.FindReplaced(w.t.Context(), w.cluster, w)
	recorded, silent, err := audit.Recorded(w.t.Context(), w.cluster, w, w.ch)
	if doubted := replaced.Beyond(w.ch, recorded); err != nil || !slices.Equal(doubted, regions) {
		w.t.Fatalf("it doubts %v, not %v; %v are silent: %v", doubted, regions, silent, err)
	}
}

// startWithNoStores starts packagers as they are after every store has lost its disk.
func (w *world) startWithNoStores(names ...string) {
	for _, name := range names {
		w.start(name).cutOff.Store(true)
	}
	w.run(time.Second)
}

// Region b records alone, and then has a backup of the same archive in its place.
func TestARecoveryDoubtsAnArchiveThatHasLessThanItsPackagerSaw(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("b").Packagers[0].Data = w.t.TempDir()
		dir := w.path("b", "")
		w.start("a1", "b1")
		w.run(6*spanTime + time.Minute)
		w.stop("a1")
		w.must(os.CopyFS(dir+".backup", os.DirFS(dir)))
		w.run(4 * spanTime)
		w.stop("b1")
		w.must(os.Rename(dir, dir+".whole"))
		w.must(os.Rename(dir+".backup", dir))
		for range 2 {
			w.startWithNoStores("a1", "b1")
			w.run(time.Minute)
			w.expectDoubted("b")
			w.stop("a1", "b1")
		}
		w.must(os.RemoveAll(dir))
		w.must(os.Rename(dir+".whole", dir))
		w.startWithNoStores("a1", "b1")
		w.expectDoubted()
	})
}

// After the loss region b starts on its bare mount point, which a notes, and then has its archive mounted.
func TestARecoveryTrustsARemountedArchiveThatHasAllThatItsPackagersSaw(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		for i := range 2 {
			w.region("b").Packagers[i].Data = w.t.TempDir()
		}
		dir := w.path("b", "")
		w.start("a1", "b1", "b2")
		w.run(6*spanTime + time.Minute)
		w.stop("a1")
		w.run(4 * spanTime)
		w.stop("b1", "b2")
		w.must(os.Rename(dir, dir+".whole"))
		w.startWithNoStores("a1", "b1", "b2")
		w.run(time.Minute)
		w.expectDoubted("b")
		w.stop("b1", "b2")
		w.must(os.RemoveAll(dir))
		w.must(os.Rename(dir+".whole", dir))
		w.startWithNoStores("b1", "b2")
		w.expectDoubted()

		w.stop("b2")
		w.expectDoubted("b")
		w.must(os.RemoveAll(filepath.Join(w.region("b").Packagers[1].Data, "reach.json")))
		w.startWithNoStores("b2")
		w.expectDoubted("b")
	})
}

// Its packager's note is behind, as after a crash just after a span, or when its folder is put back from a backup.
func TestARecoveryDoubtsANewArchiveWhateverItsPackagerRemembers(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		b := w.region("b")
		b.Packagers = b.Packagers[:1]
		b.Packagers[0].Data = w.t.TempDir()
		note := filepath.Join(b.Packagers[0].Data, "reach.json")
		w.start("a1", "b1")
		w.run(4*spanTime + time.Minute)
		stale, err := os.ReadFile(note)
		w.must(err)
		w.run(2 * spanTime)
		w.stop("a1")
		w.run(4 * spanTime)
		w.stop("b1")
		w.must(os.WriteFile(note, stale, 0o600))
		w.must(os.RemoveAll(w.path("b", "")))
		w.startWithNoStores("a1", "b1")
		w.run(time.Minute)
		w.expectDoubted("b")
	})
}

// No packager has kept its folder either, so nothing remembers the archives.
func TestARecoveryDoubtsArchivesThatAreAllEmptyAndYoungerThanTheChannel(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.startWithNoStores("a1", "b1")
		w.run(6 * spanTime)
		w.expectDoubted()
		w.stop("a1", "b1")
		w.start("a1", "b1")
		w.run(6 * spanTime)
		w.stop("a1", "b1")
		w.must(os.RemoveAll(w.path("a", "")))
		w.must(os.RemoveAll(w.path("b", "")))
		w.startWithNoStores("a1", "b1")
		w.expectDoubted("a", "b")
	})
}

func TestAnArchiveFromBeforeClaimsIsAdoptedOnlyIfItsIndexesMatch(t *testing.T) {
	t.Parallel()
	for _, matches := range []bool{true, false} {
		inWorld(t, func(w *world) {
			w.endAfter(8)
			w.start("a1")
			w.run(4 * spanTime)
			w.stop("a1")
			w.must(os.RemoveAll(w.path("a", ownership.Dir)))
			if !matches {
				w.gap = func(int, timeline.Slot) bool { return true }
			}
			p := w.start("a1")
			if w.run(7 * spanTime); !matches {
				w.expectRefused(p, "another cluster wrote it")
			} else if w.expectWhole("a"); w.below("a") != w.ch.End {
				w.t.Errorf("it counts only below %d", w.below("a"))
			}
		})
	}
}

func TestAnArchiveThatIsWipedAtAnyMomentFillsAgainUnderANewID(t *testing.T) {
	t.Parallel()
	for puts := range 8 {
		inWorld(t, func(w *world) {
			w.endAfter(8)
			w.start("a1", "b1", "c1")
			w.run(4 * spanTime)
			old, left := w.archived["c"].id, puts
			w.inject(func(region, op, _ string) error {
				if region == "c" && op == "put" {
					if left--; left == -1 {
						w.locked(func() { w.must(os.RemoveAll(w.path("c", ""))) })
					}
				}
				return nil
			})
			w.run(9 * spanTime)
			if w.expectWhole("a", "c"); w.archived["c"].id == old || w.below("c") != w.ch.End {
				w.t.Errorf("it had id %x, and now reports %+v", old, w.archived["c"])
			}
		})
	}
}

func TestAnEndedChannelIsCopiedIntoAWipedArchive(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(4)
		w.start("a1", "b1")
		w.run(12 * spanTime)
		w.must(os.RemoveAll(w.path("b", w.ch.Name)))
		if r := w.verify("b", false); r.Broken() == 0 {
			w.t.Errorf("verify passes an archive that lacks the channel: %+v", r)
		}
		w.must(os.RemoveAll(w.path("b", "")))
		w.run(3 * spanTime)
		w.expectWhole("a", "b")
	})
}

func TestEmptyArchivesRecordOnAndReportTheirLossUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.addStores(1)
		w.cluster.Regions = w.cluster.Regions[:2]
		w.start("a1", "b1")
		w.run(6 * spanTime)
		w.stop("a1", "b1")
		w.must(os.RemoveAll(w.path("a", "")))
		w.must(os.RemoveAll(w.path("b", "")))
		freed := w.lowWatermark()
		w.lostStateFirst = true

		p := w.start("a1", "b1")
		w.run(8 * spanTime)
		if s := p.Status(); w.now()-w.lowWatermark() > 4*testSpan || s.Holed != 1 || !strings.Contains(s.Channels[0].Hole, "archive abandon") {
			w.t.Fatalf("the stores keep %d slots, with %+v", w.now()-w.lowWatermark(), s)
		}
		if h, _ := p.worker().holdings(); h.Verified.Overlaps(w.ch.First, freed) {
			w.t.Errorf("a store that still has the past is told that %v is held", h.Verified)
		}

		_, err := w.abandon("b", freed)
		w.must(err)
		if w.run(10 * spanTime); p.Status().Holed != 0 || w.verify("b", false).Broken() != 0 {
			w.t.Errorf("what was given up is still missed: %+v, %+v", p.Status(), w.verify("b", false))
		}
	})
}

func (p *packager) worker() *channelWorker {
	return (*p.session.Load().channelWorkers.Load())[p.w.ch.Name]
}

func TestMovingAnArchiveWhileRunningLeavesTheOldOneAlone(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.start("a1", "b1", "c1")
		w.run(12 * spanTime)
		old, oldDir := w.files("a"), w.region("a").Archive.Dir
		w.change(func() { w.region("a").Archive = config.Archive{Dir: oldDir + "-new", Retention: testRetention} })
		w.run(6 * spanTime)
		w.expectKept("a", w.ch.First, w.spanAt(12), true) // the shorter retention has its notice in the new place too
		w.confirmRetention("a")
		w.run(4 * spanTime)
		w.expectRetained("a")
		if w.region("a").Archive.Dir = oldDir; !maps.Equal(old, w.files("a")) {
			w.t.Error("the old folder has changed")
		}
	})
}

func TestARenamedRegionKeepsItsArchiveAndItsID(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		p := w.start("a1")
		w.run(4 * spanTime)
		id := p.Status().ID
		w.change(func() {
			region := w.region("a")
			region.Name, region.Packagers = "a-eu", slices.Clone(region.Packagers)
			for i := range region.Packagers {
				region.Packagers[i].Region = region.Name
			}
		})
		w.run(4 * spanTime)
		c, err := ownership.Read(w.t.Context(), claimed{p.Archive})
		if w.must(err); c.ID != id || c.Region != "a-eu" || w.now()-w.below("a") > 3*testSpan {
			w.t.Errorf("archive %s became %+v, with %+v", id, c, p.Status())
		}
	})
}

func TestAnArchiveTellsARecoveryHowFarItCameAndKeepsItsFirstInit(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(6)
		p := w.start("a1", "a2", "b1", "c1")
		w.run(10 * spanTime)
		recorded, _, err := audit.Recorded(w.t.Context(), w.cluster, w, w.ch)
		if w.must(err); recorded != (audit.Recording{Below: w.ch.End, End: w.ch.End}) {
			w.t.Errorf("%+v, for a channel that ended at %d", recorded, w.ch.End)
		}
		p.cutOff.Store(true)
		for _, n := range []timeline.Slot{w.ch.First, w.ch.First + 13} {
			for _, digest := range []outcome.Digest{{}, w.value(0, n).Init} {
				name := outcome.InitName{Digest: digest}
				if init, err := p.Init(w.t.Context(), w.ch, name); err != nil || string(init) != string(w.initNamed(name)) {
					w.t.Errorf("%s: %q, %v", object.InitKey(w.ch, 0, digest), init, err)
				}
			}
		}
	})
}
