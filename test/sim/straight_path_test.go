package sim

import (
	"flag"
	"fmt"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

var pathSeeds = flag.Uint64("path-seeds", 40, "how many seeds play with the stores' straight path on and off, from -first on")

func TestTheStraightPathChangesNoMessage(t *testing.T) {
	kinds := [...]uint64{0, 0, PartSeeds, TextSeeds, ProtectSeeds}
	for i := range *pathSeeds {
		seed := *first + i + kinds[i%uint64(len(kinds))]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			on, off := Run(seed, nil), play(seed, nil, func(w *world) {
				w.generalOnly = true
				w.playSeed()
			})
			if on.Digest != off.Digest || on.Elapsed != off.Elapsed {
				t.Errorf("with the straight path off, the run went differently: violations %v and %v", on.Violation, off.Violation)
			}
		})
	}
}

// contestedShare runs until the routes have settled and for as long again, and returns the share of the later outcomes that took the general rules, at the stores of some sites.
func (w *world) contestedShare(sites ...outcome.Site) float64 {
	count := func() (contested, all int64) {
		for _, site := range sites {
			s := w.storeAt(site)
			counters := s.core.Status(s.instant()).Counters
			contested, all = contested+counters.Contested, all+counters.Media+counters.Gaps
		}
		return contested, all
	}
	w.runFor(settling)
	contestedBefore, allBefore := count()
	w.runFor(settling)
	contested, all := count()
	return float64(contested-contestedBefore) / float64(all-allBefore)
}

func TestSlotsWithNoFaultStayOnTheStraightPath(t *testing.T) {
	for _, isOn := range []bool{true, false} {
		t.Run(fmt.Sprint("on: ", isOn), func(t *testing.T) {
			t.Parallel()
			r := play(1, nil, func(w *world) {
				w.generalOnly, w.inputQuality = !isOn, func(outcome.Site, timeline.Slot) quality { return programme }
				buildReference(w, 0, evenlySpread)
				withThree := w.contestedShare(0, 1, 2)
				killSite(w, 0)
				withTwo := w.contestedShare(1, 2)
				if staysOn := withThree <= 0.01 && withTwo <= 0.01; staysOn != isOn {
					t.Errorf("the general rules took %.2f%% with three sites, and %.2f%% with two", 100*withThree, 100*withTwo)
				}
			})
			if r.Violation != nil {
				t.Fatal(r.Violation)
			}
		})
	}
}
