package archive

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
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
func (w *world) recordUnder(safeguard string) (backup string) {
	w.region("a").Archive.Retention, w.region("a").Packagers[0].Data = testRetention, w.t.TempDir()
	w.endAfter(3)
	w.start("a1")
	w.run(spanTime / 2)
	w.confirmRetention("a") // so that the backup has both notes
	w.run(spanTime)
	backup = w.backUp("a")
	w.safeguard(safeguard, true)
	w.runBesideAnotherChannel(14)
	return backup
}

func (w *world) record(region string) ownership.Record {
	folder := blob.NewFolder(w.path(region, ""))
	c, err := ownership.Read(w.t.Context(), folder)
	w.must(err)
	r, err := c.Record(w.t.Context(), folder)
	w.must(err)
	return r
}

func TestARestoreDoesNotTakeAwayANotice(t *testing.T) {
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

					written := fmt.Sprint(w.record("a"))
					w.stop("a1")
					w.start("a2") // which has only the archive's word
					w.runBesideAnotherChannel(5)
					w.start("a1")
					w.runBesideAnotherChannel(5)
					if w.expectKept("a", w.ch.First, w.ch.End, true); fmt.Sprint(w.record("a")) != written {
						w.t.Errorf("the notes went from %v to %v", written, w.record("a"))
					}

					w.stop("a1", "a2")
					w.run(ownership.Notice)
					w.start("a1")
					w.runBesideAnotherChannel(4)
					w.expectKept("a", w.ch.First, w.ch.End, false)
				})
			})
		}
	}
}

func TestAnOperatorsConfirmationOverrulesWhatAPackagerRemembers(t *testing.T) {
	for safeguard := range safeguards {
		for name, confirm := range map[string]func(w *world, backup string){
			"of one channel": func(w *world, _ string) {
				_, err := audit.ConfirmRetention(w.t.Context(), w.cluster, *w.region("a"), w, w.cluster.Channels[0])
				w.must(err)
			},
			"after a restore": func(w *world, backup string) { w.copyIn("a", backup); w.confirmRetention("a") },
			"of damaged notes": func(w *world, _ string) {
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
	memory := func(w *world) string { return filepath.Join(w.region("a").Packagers[0].Data, "terms.json") }
	forget := func(w *world) { w.must(os.Remove(memory(w))) }
	for safeguard := range safeguards {
		for name, c := range map[string]struct {
			witness bool // another region runs
			mishap  func(*world)
		}{
			"in another place":                {mishap: func(w *world) { w.region("a").Archive.Dir += "-new" }},
			"with its data folder":            {witness: true, mishap: forget},
			"with a damaged data folder":      {witness: true, mishap: func(w *world) { w.must(os.WriteFile(memory(w), nil, 0o600)) }},
			"with its data folder, and alone": {mishap: forget},
			"and a new packager is first": {mishap: func(w *world) {
				w.start("a2")
				w.runBesideAnotherChannel(2)
				folder := blob.NewFolder(w.path("a", ""))
				c, err := ownership.Read(w.t.Context(), folder)
				w.must(err)
				w.must(ownership.SetTerms(w.t.Context(), folder, ownership.Record{TermsRevision: 1}))
				w.must(c.SetRetention(w.t.Context(), folder, ownership.Retention{InForce: testRetention}, 1))
				w.stop("a2")
			}},
		} {
			t.Run(safeguard+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					if c.witness {
						w.start("b1")
					}
					w.recordUnder(safeguard)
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

func TestANoticeThatRanOutInASnapshotEndsNoLaterOne(t *testing.T) {
	past, hold := time.Unix(1, 0), config.Hold{From: time.Unix(2, 0)}
	under := func(due time.Time) ownership.Record {
		own := ownership.Retention{InForce: time.Hour, Pending: time.Minute, Due: due}
		return ownership.Record{Own: own, Channels: ownership.AllTerms{"news": {Retention: own, Holds: []ownership.KeptHold{{Hold: hold, Lapses: due}}}}}
	}
	early, late := under(past), under(past.Add(ownership.Notice))
	for _, r := range []ownership.Record{early.Inherited(late), late.Inherited(early)} {
		if terms := r.Channels["news"]; r.Own.Due.Equal(past) || terms.Due.Equal(past) || terms.Holds[0].Lapses.Equal(past) {
			t.Errorf("the earlier notice stands: %+v", r)
		}
	}
}

func TestALaterBackupOfAnArchiveThatHasComeBackTakesNothingAway(t *testing.T) {
	short := ownership.Retention{InForce: time.Minute}
	at := func(revision ownership.Revision) ownership.Record {
		return ownership.Record{Own: short, OwnRevision: revision, TermsRevision: revision}
	}
	known := at(9)
	known.Own.InForce, known.Channels = time.Hour, ownership.AllTerms{"news": {Retention: short, Holds: make([]ownership.KeptHold, 1)}}
	if r := known.Inherited(at(0)).Inherited(at(1)).Then(at(8)); r.Own != known.Own || len(r.Channels["news"].Holds) != 1 {
		t.Errorf("in force: %+v", r)
	}
}

func TestAPackagerThatComesBackWithAnOldDataFolderAsksTheOtherRegions(t *testing.T) {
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
					w.start("b1")
					snapshot := w.recordUnder(safeguard)
					old := remembered{Region: "a"}
					whole := w.backUp("a")
					w.must(os.RemoveAll(filepath.Join(whole, ownership.Dir)))
					w.safeguard(safeguard, false)
					c.before(w)
					w.runBesideAnotherChannel(8)
					w.stop("a1")

					w.rollBack("a", snapshot)
					w.copyIn("a", whole)
					claimed, err := ownership.Read(w.t.Context(), blob.NewFolder(w.path("a", "")))
					w.must(err)
					old.ID, old.Record = claimed.ID, w.record("a")
					text, err := json.Marshal(old)
					w.must(err)
					w.must(os.WriteFile(filepath.Join(w.region("a").Packagers[0].Data, "terms.json"), text, 0o600))
					w.start("a1")
					w.runBesideAnotherChannel(10)
					w.expectKept("a", w.ch.First, w.ch.End, c.kept)
				})
			})
		}
	}
}

func TestARegionThatHasMissedAConfirmationDoesNotUndoIt(t *testing.T) {
	for safeguard := range safeguards {
		t.Run(safeguard, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start("b1")
				w.recordUnder(safeguard)
				w.safeguard(safeguard, false)
				w.runBesideAnotherChannel(2)
				w.stop("b1")
				w.confirmRetention("a")
				w.runBesideAnotherChannel(2)
				confirmed := fmt.Sprint(w.record("a"))
				w.stop("a1")
				w.start("b1")
				w.run(spanTime)
				w.start("a1")
				if w.runBesideAnotherChannel(2); fmt.Sprint(w.record("a")) != confirmed {
					w.t.Errorf("the notes went from %v to %v", confirmed, w.record("a"))
				}
			})
		})
	}
}
