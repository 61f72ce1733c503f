package archive

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/test/needs"
)

// removeSpan takes a span's index and objects out of a region.
func (w *world) removeSpan(region string, n int64) {
	for _, key := range []string{object.Indexes(w.ch).Key(w.span(n)), w.trackKey(0, n), w.trackKey(1, n)} {
		w.must(os.Remove(w.path(region, key)))
	}
}

// restore copies objects into a region, but for those that it has.
func (w *world) restore(region string, backup map[string]string) {
	for key, b := range backup {
		if _, err := os.Stat(w.path(region, key)); errors.Is(err, fs.ErrNotExist) {
			w.must(os.MkdirAll(filepath.Dir(w.path(region, key)), 0o750))
			w.must(os.WriteFile(w.path(region, key), []byte(b), 0o600))
		}
	}
}

// forgetReports has the world check every slot of a region's next report.
func (w *world) forgetReports() { w.locked(func() { clear(w.archived) }) }

// The world checks each report to the stores against the files, so none of these may count for a moment.
func TestWhatABrokenRestoreLeavesIsRewrittenBeforeItCounts(t *testing.T) {
	t.Parallel()
	cutTo := func(keep func(size int) int) func(*world, string) {
		return func(w *world, key string) { rewrite(w, "a", key, func(b []byte) []byte { return b[:keep(len(b))] }) }
	}
	for name, harm := range map[string]func(*world, string){
		"cut in its last segment": cutTo(func(size int) int { return size - 1 }),
		"cut in its own index":    cutTo(func(int) int { return 20 }),
		"empty":                   cutTo(func(int) int { return 0 }),
		"with a bad start":        harms["headless"],
		"removed":                 harms["removed"],
		"with a bad middle": func(w *world, key string) {
			rewrite(w, "a", key, func(b []byte) []byte { b[len(b)-100] ^= 1; return b })
		},
	} {
		for _, lacks := range []string{"news/index", "_archive", "nothing"} {
			if name == "with a bad middle" && lacks != "news/index" {
				continue // behind an index that is damage like any other, for a viewer or verify to find
			}
			t.Run(name+", lacking "+lacks, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.endAfter(4)
					w.start("a1")
					w.run(7 * spanTime)
					w.stop("a1")
					harm(w, w.trackKey(0, 1))
					w.must(os.RemoveAll(w.path("a", lacks)))
					w.forgetReports()
					w.start("a1")
					if w.run(3 * spanTime); w.below("a") != w.ch.End {
						w.t.Errorf("it counts only below %d", w.below("a"))
					}
					w.expectWhole("a")
				})
			})
		}
	}
}

func TestGivingUpALostHistoryDoesNotCoverWhatTheStoresStillHave(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(6)
		w.gap = func(int, timeline.Slot) bool { return false }
		w.withhold(w.span(2))
		w.start("a1")
		w.run(9 * spanTime)
		w.log.commit(catalog.Command{Abandon: &catalog.Abandon{Region: "a", Before: catalog.At(time.Now())}})
		if w.run(4 * spanTime); w.below("a") != w.span(2) {
			w.t.Errorf("it counts below %d, with a hole at %d", w.below("a"), w.span(2))
		}
	})
}

func TestABackupThatComesLateIsVerifiedRepairedAndCopied(t *testing.T) {
	t.Run("of an archive that was given up", func(t *testing.T) { restoreLate(t, false) })
	t.Run("of one that is missed", func(t *testing.T) { restoreLate(t, true) })
}

func restoreLate(t *testing.T, missed bool) {
	inWorld(t, func(w *world) {
		w.region("b").Archive.Retention = testRetention
		w.endAfter(14)
		w.start("a1", "b1", "c1")
		w.run(16 * spanTime)
		w.stop("a1", "c1")
		w.must(os.RemoveAll(w.path("c", "")))
		backup := w.files("a")
		w.must(os.RemoveAll(w.path("a", "")))
		if !missed {
			w.log.commit(catalog.Command{Abandon: &catalog.Abandon{Region: "a", Before: catalog.StartOf(w.ch, w.verify("b", false).From)}})
		}
		w.start("a1", "c1")
		w.run(5 * spanTime)
		if r := w.verify("a", false); missed && r.Broken() == 0 {
			w.t.Fatalf("the loss is not reported: %+v", r)
		} else if !missed && r.From <= w.span(3) {
			w.t.Fatal("the new archives should start where b's does")
		}
		w.restore("a", backup)
		w.run(4 * spanTime)
		w.expectKept("c", w.ch.First, w.ch.End, true)

		damage(w, "a", w.trackKey(0, 1))
		if r := w.verify("a", false); r.Broken() != 1 {
			w.t.Errorf("wanted the damage: %+v", r)
		}
		w.verify("a", true)
		harms["removed"](w, w.trackKey(1, 2))
		w.run(4 * spanTime)
		w.expectKept("a", w.ch.First, w.ch.End, true)
	})
}

// Each region lacks the run's first span, and b's retention explains that.
func TestOneLostSpanDoesNotCostTheRunBehindIt(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"repair", "the patrol"} {
		for _, source := range []string{"another region", "its own objects"} {
			t.Run(by+" from "+source, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.cluster.Regions = w.cluster.Regions[:2]
					w.endAfter(7)
					w.start("a1", "b1")
					w.run(10 * spanTime)
					w.stop("a1", "b1")
					w.removeSpan("a", 1)
					w.removeSpan("b", 1)
					for n := int64(2); n < 5; n++ {
						if source == "another region" {
							w.removeSpan("a", n)
						} else {
							harms["removed"](w, object.Indexes(w.ch).Key(w.span(n)))
							w.removeSpan("b", n)
						}
					}
					if w.start("b1"); by == "repair" {
						w.run(0)
						w.verify("a", true)
					} else {
						w.start("a1")
						w.run(5 * spanTime)
					}
					w.expectKept("a", w.span(2), w.ch.End, true)
				})
			})
		}
	}
}

func TestAHoleThatCannotBeFilledDoesNotEndTheScrubOfWhatLiesBefore(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(8)
		w.gap = func(int, timeline.Slot) bool { return false }
		w.withhold(w.span(4))
		w.start("a1", "b1")
		w.run(11 * spanTime)
		harms["removed"](w, w.trackKey(0, 1))
		w.run(6 * spanTime)
		w.expectKept("a", w.span(1), w.span(2), true)
	})
}

func TestAnUnreadableIndexOrObjectIsWrittenAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(8)
		p := w.start("b1", "a1")
		w.run(4 * spanTime)
		bad := map[string]bool{object.Indexes(w.ch).Key(p.Status().Channels[0].Below - testSpan): true, w.trackKey(0, 1): true}
		w.stop("a1")
		w.inject(func(region, op, key string) (err error) {
			w.locked(func() {
				if region == "a" && op == "get" && bad[key] {
					err = blob.ErrUnreadable
				} else if region == "a" && op == "put" {
					delete(bad, key)
				}
			})
			return err
		})
		p = w.start("a1")
		w.run(spanTime)
		_, err := p.Segment(w.t.Context(), w.ch, 0, w.firstMedia(0, w.span(1)))
		w.must(err)
		w.run(7 * spanTime)
		if w.expectWhole("a", "b"); len(bad) > 0 {
			w.t.Errorf("still unreadable: %v", bad)
		}
	})
}

func (w *world) firstMedia(track int, from timeline.Slot) timeline.Slot {
	for w.gap(track, from) {
		from++
	}
	return from
}

func TestAFirstInitIsNotReplacedByAnotherRegionsOtherOne(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.endAfter(2)
		w.start("a1", "b1")
		w.run(5 * spanTime)
		w.lostStateFirst = true
		key, other := object.InitKey(w.ch, 0, outcome.Digest{}), []byte("a later encoder's")
		rewrite(w, "b", key, func([]byte) []byte { return other })
		rewrite(w, "b", object.InitChecksumKey(w.ch, 0), func([]byte) []byte { return []byte(outcome.ChecksumOf(other).String()) })
		harms["removed"](w, key)
		w.run(12 * spanTime)
		if r := w.verify("a", true); w.files("a")[key] == string(other) {
			w.t.Errorf("it was replaced: %+v", r)
		}
	})
}

func TestRepairDoesNotOverwriteObjectsThatDisagreeWithAnotherRegionsIndex(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(3)
		w.start("a1")
		w.run(6 * spanTime)
		w.stop("a1")
		w.keep, w.gap = true, func(int, timeline.Slot) bool { return false } // as after a recovery that decided anew
		w.start("b1")
		w.run(3 * spanTime)
		harms["removed"](w, object.Indexes(w.ch).Key(w.span(1)))
		harms["removed"](w, object.Indexes(w.ch).Key(w.span(2)))
		before := w.files("a")
		r := w.verify("a", true)
		for key, b := range before {
			if w.files("a")[key] != b {
				w.t.Errorf("%s was overwritten: %+v", key, r)
			}
		}
	})
}

func TestWhatOneRegionHasDeletedAndAnotherOnlyLacksHasNotExpired(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("b").Archive.Retention = testRetention
		p := w.start("a1", "b1")
		w.run(14 * spanTime)
		w.removeSpan("a", 1)
		if _, err := p.Segment(w.t.Context(), w.ch, 0, w.firstMedia(0, w.span(1))); err == nil || errors.Is(err, reader.ErrExpired) {
			w.t.Errorf("a keeps everything, and the answer was %v", err)
		}
	})
}

func TestARegionThatTheStoresLeaveWaitingKeepsUpFromAnother(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true
		w.inject(func(region, op, _ string) error {
			if region == "b" && op == "dial" {
				time.Sleep(spanTime)
			}
			return nil
		})
		w.start("a1", "b1").cutOff.Store(true)
		if w.run(30 * spanTime); w.now()-w.verify("b", false).To > 8*testSpan {
			w.t.Errorf("it is %d slots behind", w.now()-w.verify("b", false).To)
		}
	})
}

func TestVerifyDoesNotPassAnEmptyPlaceOrALostEnd(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.addStores(1)
		w.start("a1", "b1")
		w.run(10 * spanTime)
		w.stop("a1", "b1")
		w.must(os.RemoveAll(w.path("a", w.ch.Name)))
		if r := w.verify("a", false); r.Broken() == 0 {
			w.t.Errorf("the stores have freed what it lacks: %+v", r)
		}
		w.must(os.RemoveAll(w.path("a", "_archive")))
		if _, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region("a"), w, false); err == nil || !strings.Contains(err.Error(), "empty") {
			w.t.Errorf("an empty folder gave %v", err)
		}
	})
}

func TestRepairGoesOnPastAFileThatTheDiskCannotRead(t *testing.T) {
	t.Parallel()
	_, err := os.Stat("/proc/self/mem")
	needs.Require(t, "a file whose first byte gives EIO", err)
	inWorld(t, func(w *world) {
		w.endAfter(4)
		w.start("a1", "b1")
		w.run(7 * spanTime)
		w.stop("a1")
		whole := w.files("a")
		harms["removed"](w, w.trackKey(0, 1))
		w.must(os.Symlink("/proc/self/mem", w.path("a", w.trackKey(0, 1))))
		damage(w, "a", w.trackKey(0, 3))
		if r := w.verify("a", true); len(r.Findings) != 2 || r.Broken() != 0 || !maps.Equal(whole, w.files("a")) {
			w.t.Errorf("%+v", r)
		}
	})
}

func TestTheListGoesByTheObjectsThatAreThere(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.gap = func(int, timeline.Slot) bool { return false }
		w.endAfter(5)
		w.start("a1")
		w.run(8 * spanTime)
		w.inject(func(_, op, _ string) error { return map[string]error{"put": errInjected}[op] })
		w.log.commit(catalog.Command{Abandon: &catalog.Abandon{Region: "a", Before: catalog.StartOf(w.ch, w.span(2))}})
		harms["removed"](w, w.trackKey(1, 1))
		harms["removed"](w, w.trackKey(1, 3))
		list, err := audit.List(w.t.Context(), w.cluster, "a", w, w.ch, w.ch.First, w.ch.End)
		w.must(err)
		var states []audit.State
		for _, s := range list.Stretches {
			states = append(states, s.State)
		}
		if !slices.Equal(states, []audit.State{audit.Whole, audit.Expired, audit.Whole, audit.Missing, audit.Whole}) {
			w.t.Errorf("%+v", list.Stretches)
		}
	})
}

func TestAnArchiveSeededFromOneThatKeepsLessRecordsWhatTheStoresStillHave(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.region("b").Archive.Retention = testRetention
			w.endAfter(14)
			if restarts { // its ownership record and notes are older than the copy
				w.start("a1")
				w.run(0)
				w.stop("a1")
			}
			w.start("b1")
			w.run(16 * spanTime)
			w.restore("a", w.files("b"))
			w.start("a1")
			w.run(5 * spanTime)
			if w.expectKept("a", w.ch.First, w.ch.End, true); w.lowWatermark() != w.ch.End {
				w.t.Errorf("the stores still keep slots from %d", w.lowWatermark())
			}
		})
	}
}

func TestAnIndexThatDiffersFromTheStoresDoesNotCount(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(4)
		w.gap = func(track int, n timeline.Slot) bool { return track == 0 && n == w.span(2) }
		w.start("a1")
		w.run(7 * spanTime)
		w.stop("a1")
		w.forgetReports()
		w.gap = func(int, timeline.Slot) bool { return false } // as after a recovery that missed this region
		p := w.start("a1")
		if w.run(4 * spanTime); w.below("a") != w.span(2) || p.Status().Failing != 1 {
			w.t.Errorf("it counts below %d, with %+v", w.below("a"), p.Status())
		}
	})
}

func TestALostIndexIsNotReplacedByAnotherRegionsThatDisagreesWithItsObjects(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.endAfter(4)
		w.start("a1", "b1")
		w.run(7 * spanTime)
		key, whole := object.Indexes(w.ch).Key(w.span(1)), w.files("a")
		rewrite(w, "b", key, func(b []byte) []byte {
			x, _, err := object.Decode(b)
			w.must(err)
			x.Rows[w.firstMedia(0, x.From)-x.From].Tracks[0].Checksum[0] ^= 1
			return x.Encode()
		})
		harms["removed"](w, key)
		if w.run(8 * spanTime); !maps.Equal(whole, w.files("a")) {
			w.t.Error("it took the other region's")
		}
	})
}
