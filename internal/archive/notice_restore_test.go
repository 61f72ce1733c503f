package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

// safeguards are the ways in which a cluster file can make region a keep the whole channel, or stop doing so.
var safeguards = map[string]func(*config.Channel, *config.Region, bool){
	"a hold": func(ch *config.Channel, _ *config.Region, on bool) {
		if ch.Holds = nil; on {
			ch.Holds = []config.Hold{{From: ch.Start(ch.First).UTC()}}
		}
	},
	"the channel's retention": func(ch *config.Channel, _ *config.Region, on bool) {
		ch.ArchiveRetention = map[bool]time.Duration{true: 720 * time.Hour}[on]
	},
	"the region's retention": func(_ *config.Channel, r *config.Region, on bool) {
		r.Archive.Retention = map[bool]time.Duration{true: 720 * time.Hour, false: testRetention}[on]
	},
}

// safeguard gives the running packagers a file with one of the safeguards on or off.
func (w *world) safeguard(name string, on bool) {
	w.change(func() {
		ch := *w.ch
		safeguards[name](&ch, w.region("a"), on)
		w.cluster.Channels = []*config.Channel{&ch}
	})
	w.runBesideAnotherChannel(1)
}

// recordUnder has a1 record the whole channel under a safeguard, and returns a backup from before that was added.
func (w *world) recordUnder(safeguard string, beside ...string) (backup string) {
	w.onlyRegions(1 + len(beside))
	w.region("a").Archive.Retention, w.region("a").Packagers[0].Data = testRetention, w.t.TempDir()
	w.endAfter(3)
	w.start(append(beside, "a1")...)
	w.run(spanTime / 2)
	w.confirmRetention("a") // which ends no later notice
	w.run(spanTime)
	backup = w.backUp("a")
	w.safeguard(safeguard, true)
	w.runBesideAnotherChannel(14)
	return backup
}

func TestARestoreDoesNotTakeAwayANotice(t *testing.T) {
	t.Parallel()
	for safeguard := range safeguards {
		for name, steps := range map[string]func(w *world, restore, drop func()){
			"before the file drops it": func(w *world, restore, drop func()) { restore(); drop() },
			"while it waits":           func(w *world, restore, drop func()) { drop(); restore() },
			"while the packager is down": func(w *world, restore, drop func()) {
				drop()
				w.stop("a1")
				restore()
				w.start("a1")
			},
		} {
			t.Run(safeguard+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					backup := w.recordUnder(safeguard)
					steps(w, func() { w.copyIn("a", backup) }, func() { w.safeguard(safeguard, false) })
					w.runBesideAnotherChannel(10)
					w.expectKept("a", w.ch.First, w.ch.End, true)

					w.stop("a1")
					w.start("a2") // which never saw the safeguard
					w.runBesideAnotherChannel(5)
					w.start("a1")
					w.runBesideAnotherChannel(5)
					w.expectKept("a", w.ch.First, w.ch.End, true)

					w.stop("a1", "a2")
					w.run(catalog.Notice)
					w.start("a1")
					w.runBesideAnotherChannel(4)
					w.expectKept("a", w.ch.First, w.ch.End, false)
				})
			})
		}
	}
}

func TestAConfirmationCountsThoughThePackagerWasDown(t *testing.T) {
	t.Parallel()
	for safeguard := range safeguards {
		for name, confirm := range map[string]func(w *world, backup string){
			"of one channel": func(w *world, _ string) {
				w.confirm("a", w.cluster.Channels[0].Name)
			},
			"after a restore": func(w *world, backup string) { w.copyIn("a", backup); w.confirmRetention("a") },
			"beside an earlier release's damaged notes": func(w *world, _ string) {
				w.must(os.WriteFile(w.path("a", ownership.Dir+"/terms.json"), nil, 0o600))
				w.must(os.WriteFile(w.path("a", ownership.Dir+"/retention.json"), nil, 0o600))
				w.confirmRetention("a")
			},
		} {
			t.Run(safeguard+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					backup := w.recordUnder(safeguard)
					w.safeguard(safeguard, false)
					w.stop("a1")
					confirm(w, backup)
					w.start("a1")
					w.runBesideAnotherChannel(4)
					w.expectKept("a", w.ch.First, w.ch.End, false)
				})
			})
		}
	}
}

func TestARestoreIntoAPlaceClaimedAnewDoesNotTakeAwayANotice(t *testing.T) {
	t.Parallel()
	for safeguard := range safeguards {
		t.Run(safeguard, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.recordUnder(safeguard)
				backup := w.backUp("a")
				w.must(os.RemoveAll(filepath.Join(backup, ownership.Dir)))
				w.safeguard(safeguard, false)
				w.runBesideAnotherChannel(2)
				w.expectKept("a", w.ch.First, w.ch.End, true)

				w.locked(func() { w.must(os.RemoveAll(w.path("a", ""))) })
				w.runBesideAnotherChannel(10)
				w.stop("a1")
				w.copyIn("a", backup)
				w.start("a1")
				w.runBesideAnotherChannel(10)
				if _, err := os.Stat(w.path("a", w.trackKey(0, 1))); err != nil {
					t.Errorf("what was restored was deleted: %v", err)
				}
			})
		})
	}
}

// Each mishap comes during a notice, after the archive was lost and before a backup with no notes is copied in.
func TestANoticeOutlastsItsArchive(t *testing.T) {
	t.Parallel()
	forget := func(w *world) { w.region("a").Packagers[0].Data = w.t.TempDir() }
	for safeguard := range safeguards {
		for name, c := range map[string]struct {
			witness bool // another region runs
			mishap  func(*world)
		}{
			"in another place":                {mishap: func(w *world) { w.region("a").Archive.Dir += "-new" }},
			"with its data folder":            {witness: true, mishap: forget},
			"with its data folder, and alone": {mishap: forget},
			"and a new packager is first": {mishap: func(w *world) {
				w.start("a2")
				w.runBesideAnotherChannel(2)
				w.stop("a2")
			}},
		} {
			t.Run(safeguard+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.recordUnder(safeguard, map[bool][]string{true: {"b1"}}[c.witness]...)
					backup := w.backUp("a")
					w.must(os.RemoveAll(filepath.Join(backup, ownership.Dir)))
					w.safeguard(safeguard, false)
					w.runBesideAnotherChannel(2)
					w.stop("a1")
					w.must(os.RemoveAll(w.path("a", "")))
					c.mishap(w)
					w.start("a1")
					w.runBesideAnotherChannel(10)
					w.stop("a1", "b1")
					w.copyIn("a", backup)
					w.start("a1")
					w.runBesideAnotherChannel(10)
					if _, err := os.Stat(w.path("a", w.trackKey(0, 1))); err != nil {
						w.t.Errorf("what was restored was deleted: %v", err)
					}
					if c.witness {
						w.start("b1") // which keeps it longer, and must be seen to have it
					}
					w.confirmRetention("a")
					w.runBesideAnotherChannel(4)
					w.expectKept("a", w.ch.First, w.ch.End, false)
				})
			})
		}
	}
}

// The snapshot has an operator's confirmation, from before the safeguard.
func TestASnapshotThatFollowsAnEmptyMountDoesNotTakeAwayANotice(t *testing.T) {
	t.Parallel()
	for safeguard := range safeguards {
		for _, next := range []string{"a1", "a2"} { // a2 knows only the empty place's claim
			t.Run(safeguard+", "+next, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.region("a").Packagers[1].Data = w.t.TempDir()
					snapshot := w.recordUnder(safeguard)
					whole := w.backUp("a")
					w.must(os.RemoveAll(filepath.Join(whole, ownership.Dir)))
					w.safeguard(safeguard, false)
					w.stop("a1")
					w.must(os.RemoveAll(w.path("a", "")))
					for _, name := range []string{"a1", next} {
						w.start(name)
						w.runBesideAnotherChannel(4)
						w.stop(name)
					}
					w.rollBack("a", snapshot)
					w.copyIn("a", whole)
					w.start(next)
					w.runBesideAnotherChannel(10)
					w.expectKept("a", w.ch.First, w.ch.End, true)
					w.confirmRetention("a")
					w.runBesideAnotherChannel(4)
					w.expectKept("a", w.ch.First, w.ch.End, false)
				})
			})
		}
	}
}

func TestAPackagerThatComesBackWithAnOldDataFolderAndArchiveGoesByTheCatalog(t *testing.T) {
	t.Parallel()
	for safeguard := range safeguards {
		for name, c := range map[string]struct {
			before func(*world)
			kept   bool
		}{
			"under notice": {func(*world) {}, true},
			"after an empty mount": {func(w *world) {
				w.stop("a1")
				w.must(os.RemoveAll(w.path("a", "")))
				w.start("a1")
			}, true},
			"confirmed": {func(w *world) { w.confirmRetention("a") }, false},
		} {
			t.Run(safeguard+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					snapshot := w.recordUnder(safeguard, "b1")
					whole := w.backUp("a")
					w.must(os.RemoveAll(filepath.Join(whole, ownership.Dir)))
					w.safeguard(safeguard, false)
					c.before(w)
					w.runBesideAnotherChannel(8)
					w.stop("a1")

					w.rollBack("a", snapshot)
					w.copyIn("a", whole)
					w.region("a").Packagers[0].Data = w.t.TempDir()
					w.start("a1")
					w.runBesideAnotherChannel(10)
					w.expectKept("a", w.ch.First, w.ch.End, c.kept)
				})
			})
		}
	}
}

func TestARegionThatHasMissedAConfirmationDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	for safeguard := range safeguards {
		t.Run(safeguard, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.recordUnder(safeguard, "b1")
				w.safeguard(safeguard, false)
				w.runBesideAnotherChannel(2)
				w.stop("b1")
				w.confirmRetention("a")
				w.runBesideAnotherChannel(2)
				w.stop("a1")
				w.start("b1")
				w.run(spanTime)
				w.start("a1")
				w.runBesideAnotherChannel(2)
				w.expectKept("a", w.ch.First, w.ch.End, false)
			})
		})
	}
}

func TestANoticeThatRanOutBeforeASnapshotEndsNoLaterOne(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.recordUnder("a hold")
		whole := w.backUp("a")
		w.safeguard("a hold", false)
		w.stop("a1")
		w.run(catalog.Notice)
		w.start("a1")
		w.runBesideAnotherChannel(4)
		w.expectKept("a", w.ch.First, w.ch.End, false)
		snapshot := w.backUp("a")

		w.safeguard("a hold", true)
		w.safeguard("a hold", false)
		w.stop("a1")
		w.rollBack("a", whole)
		w.copyIn("a", snapshot)
		w.start("a1")
		w.runBesideAnotherChannel(10)
		w.expectKept("a", w.ch.First, w.ch.End, true)
	})
}
