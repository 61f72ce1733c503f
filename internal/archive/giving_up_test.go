package archive

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/segments"
	"lockstep/internal/store"
)

// withhold keeps the stores from giving one slot's segments to packagers.
func (w *world) withhold(n timeline.Slot) {
	w.inject(func(_, op, key string) error {
		return map[string]error{fmt.Sprint("find ", n): errInjected}[op+" "+key]
	})
}

// lose takes one slot's segments out of every store.
func (w *world) lose(lost timeline.Slot) {
	w.addStores(3)
	w.gap = func(int, timeline.Slot) bool { return false }
	w.withhold(lost)
	w.says = func(_ string, _ int, n timeline.Slot, r *store.TrackReport) { r.Held = n != lost }
}

func (w *world) salvage(region string) ([]audit.SegmentID, error) {
	v, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region(region), w, true)
	w.must(err)
	return v.Salvage(w.t.Context(), w.ch)
}

func TestSalvageGivesUpNothingThatAStoreMayHave(t *testing.T) {
	t.Parallel()
	for name, says := range map[string]func(node string, r *store.TrackReport){
		"its holders have not yet heard of the decision": func(node string, r *store.TrackReport) {
			if r.Held = false; node != "store2" {
				*r = store.TrackReport{State: "open"}
			}
		},
		"a read has just failed": func(node string, r *store.TrackReport) { r.Held, r.Doubted = false, node == "store1" },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.cluster.Regions = w.cluster.Regions[:1]
				w.lose(w.span(2))
				w.says = func(node string, _ int, n timeline.Slot, r *store.TrackReport) {
					if n == w.span(2) {
						says(node, r)
					}
				}
				w.start("a1")
				w.run(7 * spanTime)
				before := w.files("a")
				if losses, err := w.salvage("a"); len(losses) > 0 || !maps.Equal(before, w.files("a")) {
					w.t.Errorf("it gave up %v, with %v", losses, err)
				}
			})
		})
	}
}

func TestSalvageWaitsForAnArchiveThatMayBeUnmounted(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.lose(w.span(4))
		w.start("a1", "b1")
		w.run(9 * spanTime)
		w.stop("b1")
		w.must(os.RemoveAll(w.path("b", w.ch.Name)))
		w.inject(func(region, op, key string) error {
			return map[bool]error{true: errInjected}[region == "b" && op == "put" || op == "find" && key == fmt.Sprint(w.span(4))]
		})
		w.start("b1")
		w.run(spanTime)
		if losses, err := w.salvage("a"); len(losses) > 0 && err == nil {
			w.t.Errorf("it gave up %v", losses)
		}
	})
}

func TestALostSegmentIsGivenUpAndRepairedIfItTurnsUp(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keep = w.cluster.Regions[:1], true
		w.endAfter(6)
		lost := w.span(2)
		w.lose(lost)
		w.start("a1")
		w.run(9 * spanTime)
		w.stop("a1") // the world takes a report of a filler for a fault
		if losses, err := w.salvage("a"); err != nil || !slices.Equal(losses, []audit.SegmentID{{Track: 0, Slot: lost}, {Track: 1, Slot: lost}}) {
			w.t.Fatalf("it gave up %v, with %v", losses, err)
		}
		if r := w.verify("a", true); r.Lost != 2 || len(r.Findings) > 0 {
			w.t.Fatalf("%+v", r)
		}
		w.says = nil
		w.verify("a", true)
		w.expectWhole("a")
	})
}

func TestSalvageLooksBelowALowWatermarkThatOneSiteAloneHas(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keep = w.cluster.Regions[:1], true
		w.endAfter(6)
		lost := w.span(2)
		w.lose(lost)
		w.ahead = map[string]timeline.Slot{"store0": w.span(4)}
		w.start("a1")
		w.run(9 * spanTime)
		w.stop("a1")
		if losses, err := w.salvage("a"); err != nil || !slices.Equal(losses, []audit.SegmentID{{Track: 0, Slot: lost}, {Track: 1, Slot: lost}}) {
			w.t.Fatalf("it gave up %v, with %v", losses, err)
		}
	})
}

func TestAbandonRefusesWhatTheStoresStillHave(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.addStores(1)
		w.start("a1", "b1")
		w.run(4 * spanTime)
		w.stop("a1")
		w.run(6 * spanTime)
		before := w.files("a")
		done, err := w.abandon("a", w.now())
		if err == nil || !strings.Contains(err.Error(), "salvage") || !maps.Equal(before, w.files("a")) {
			w.t.Errorf("abandoned: %v, %v", done, err)
		}
	})
}

func TestAbandonStopsAtTheStoresLowWatermark(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.addStores(1)
		w.endAfter(12)
		w.run(5 * spanTime)
		w.lost = w.span(3)
		w.start("a1")
		w.run(4 * spanTime)
		below, err := w.abandon("a", w.now())
		if w.run(6 * spanTime); err != nil || below != w.lost || w.below("a") != w.ch.End {
			w.t.Errorf("abandoned below %d, with %v; it counts below %d", below, err, w.below("a"))
		}
		w.expectKept("a", w.lost, w.ch.End, true)
	})
}

// On a host without the folder, everything would seem to be missing, and a later loss of any of it would be excused.
func TestAbandonRefusesAHostThatLacksTheArchive(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.addStores(1)
		w.run(5 * spanTime)
		w.lost = w.span(3)
		w.start("a1")
		w.run(4 * spanTime)
		mountPoint, region := w.t.TempDir(), *w.region("a")
		for _, dir := range []string{mountPoint, filepath.Join(mountPoint, "absent")} {
			region.Archive.Dir = dir
			command, err := audit.Abandon(w.t.Context(), w.cluster, region, w, w.ch, w.ch.Start(w.lost))
			written, _ := os.ReadDir(mountPoint)
			if err == nil || len(written) > 0 {
				w.t.Errorf("in %s it gives %+v, and writes %v", dir, command, written)
			}
		}
		_, err := w.abandon("a", w.lost)
		w.must(err)
	})
}

func TestAnObjectThatNoRegionHasCanBeAbandoned(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.addStores(1)
		w.cluster.Regions = w.cluster.Regions[:2]
		p := w.start("b1", "a1")
		w.run(8 * spanTime)
		w.must(os.Remove(w.path("b", w.trackKey(0, 2))))
		harms["removed"](w, w.trackKey(0, 2))
		if w.run(6 * spanTime); p.Status().Holed != 1 {
			w.t.Fatalf("%+v", p.Status())
		}
		done, err := w.abandon("a", w.span(3))
		if w.run(10 * spanTime); done != w.span(3) || err != nil || p.Status().Holed != 0 || w.verify("a", false).Broken() != 0 {
			w.t.Errorf("abandoned: %v, %v, %+v", done, err, p.Status())
		}
	})
}

func (w *world) listedStates(region string) (states []audit.State) {
	list, err := audit.List(w.t.Context(), w.cluster, region, w, w.ch, w.ch.First, w.ch.End)
	w.must(err)
	for _, s := range list.Stretches {
		states = append(states, s.State)
	}
	return states
}

func TestSalvageFindsALossThatItsRegionNoLongerKeepsAndNamesOneThatDoes(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keep = w.cluster.Regions[:2], true
		w.region("a").Archive.Retention = 3 * spanTime
		w.lose(w.span(2))
		w.start("a1", "b1")
		w.run(12 * spanTime)
		if losses, err := w.salvage("a"); len(losses) == 0 || err == nil || !strings.Contains(err.Error(), "--region b") {
			t.Errorf("it finds %v, with %v", losses, err)
		}
	})
}

func TestTheListShowsASegmentThatWasGivenUpUntilItTurnsUp(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keep = w.cluster.Regions[:2], true
		w.endAfter(6)
		w.lose(w.span(2) + 1)
		w.start("a1", "b1")
		w.run(9 * spanTime)
		_, err := w.salvage("a")
		w.must(err)
		w.locked(func() { w.lost = w.span(3) }) // the world takes a report of a filler for a fault
		w.run(12 * spanTime)
		for _, region := range []string{"a", "b"} {
			if states := w.listedStates(region); !slices.Equal(states, []audit.State{audit.Whole, audit.Lost, audit.Whole}) {
				t.Errorf("%s lists %v", region, states)
			}
		}
		w.locked(func() { w.lost, w.freed, w.says = 0, 0, nil })
		w.verify("a", true)
		if states := w.listedStates("a"); !slices.Equal(states, []audit.State{audit.Whole}) {
			t.Errorf("once it is repaired, the list has %v", states)
		}
	})
}

func TestVerifyAndTheListMissTheLostEndOfARecording(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*world){
		"its last span": func(w *world) { w.removeSpan("a", 4) },
		"all of it":     func(w *world) { w.must(os.RemoveAll(w.path("a", w.ch.Name))) },
	} {
		inWorld(t, func(w *world) {
			w.cluster.Regions, w.ch.End = w.cluster.Regions[:1], w.spanAt(4)+2
			w.gap = func(int, timeline.Slot) bool { return false }
			w.start("a1")
			w.run(10 * spanTime)
			w.inject(func(_, op, _ string) error { return map[string]error{"put": errInjected}[op] })
			lose(w)
			if states := w.listedStates("a"); !slices.Contains(states, audit.Missing) {
				t.Errorf("without %s, the list has %v", name, states)
			}
			w.stop("a1")
			if r := w.verify("a", false); r.Broken() == 0 {
				t.Errorf("without %s, and with no node running, verify says %+v", name, r)
			}
		})
	}
}

func TestASpanThatComesBackAfterItWasGivenUpIsOwedAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:1]
		w.recordAndArchive("a1")
		backup := w.files("a")
		w.removeSpan("a", 3)
		w.log.commit(catalog.Command{Abandon: &catalog.Abandon{Region: "a", Channel: w.ch.Name, Missing: w.grid().Times(reconcile.Range(w.spanAt(3), w.spanAt(4)))}})
		w.run(8 * spanTime)
		w.expectAlarm("a", false)
		for key, content := range backup {
			w.must(os.WriteFile(w.path("a", key), []byte(content), 0o600))
		}
		w.run(8 * spanTime)
		w.removeSpan("a", 3)
		w.run(8 * spanTime)
		w.expectAlarm("a", true)
	})
}

// cachingWorld is a world whose packagers still have one slot's segments from serving viewers.
type cachingWorld struct {
	*world
	held map[string][]byte // by path
}

func (c cachingWorld) Client(string) *http.Client { return &http.Client{Transport: c} }

func (c cachingWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	if body := c.held[r.URL.Path]; body != nil {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
	}
	return c.world.RoundTrip(r)
}

func TestSalvageRecordsWhatOnlyAPackagerStillHas(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keep = w.cluster.Regions[:1], true
		w.endAfter(6)
		lost := w.span(2)
		w.lose(lost)
		w.start("a1")
		w.run(9 * spanTime)
		w.stop("a1")
		body := segmentBytes(0, lost)
		caching := cachingWorld{w, map[string][]byte{segments.HeldPath(segments.Ref{Channel: w.ch, Slot: lost}, w.value(0, lost)): body}}
		v, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region("a"), caching, true)
		w.must(err)
		if losses, err := v.Salvage(w.t.Context(), w.ch); err != nil || !slices.Equal(losses, []audit.SegmentID{{Track: 1, Slot: lost}}) {
			w.t.Fatalf("it gave up %v, with %v", losses, err)
		}
		if r := w.verify("a", true); r.Lost != 1 || len(r.Findings) > 0 {
			w.t.Fatalf("%+v", r)
		}
	})
}

func TestSalvageNamesThePackagersThatMayStillHaveWhatItGivesUp(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keep = w.cluster.Regions[:1], true
		w.endAfter(6)
		lost := w.span(2)
		w.lose(lost)
		w.start("a1")
		w.run(9 * spanTime)
		v, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region("a"), w, true)
		w.must(err)
		if losses, err := v.Salvage(w.t.Context(), w.ch); err != nil || len(losses) != 2 || !slices.Equal(v.Unheard(), []string{"a2"}) {
			w.t.Fatalf("it gave up %v, with %v, and names %v", losses, err, v.Unheard())
		}
		w.stop("a1")
		back := cachingWorld{w, map[string][]byte{}}
		for track := range 2 {
			back.held[segments.HeldPath(segments.Ref{Channel: w.ch, Track: track, Slot: lost}, w.value(track, lost))] = segmentBytes(track, lost)
		}
		v, err = audit.NewVerifier(w.t.Context(), w.cluster, *w.region("a"), back, true)
		w.must(err)
		_, err = v.Verify(w.t.Context(), w.ch)
		w.must(err)
		if r := w.verify("a", false); r.Lost != 0 || len(r.Findings) > 0 {
			w.t.Fatalf("after a repair with that packager back: %+v", r)
		}
	})
}
