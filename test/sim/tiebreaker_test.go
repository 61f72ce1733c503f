package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// With -v these print the figures of journal/tiebreaker.md.

var tiebreakerSeeds = flag.Uint64("tiebreaker-seeds", 48, "how many seeds play faults in a cluster with a tiebreaker, from -first on")

func TestTwoSitesAndATiebreakerKeepEveryPromise(t *testing.T) {
	kinds := []uint64{0, EvidenceSeeds, PartSeeds, TextSeeds}
	for n := *first; n < *first+*tiebreakerSeeds; n++ {
		seed := kinds[n%uint64(len(kinds))] + n
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			if r := RunWithTiebreaker(seed, traceOf(n)); r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

func outside(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		c.Sites[i].Encoders[0].Habits.NoProgressReports = true
	}
}

func TestATiebreakerTakesNoMediaWhileBothStoresAreWell(t *testing.T) {
	const tiebreaker, ailing = 2, 0
	cases := map[string]struct {
		seed     uint64
		settings []setting
		ail      func(*world, outcome.Site)
	}{
		"steady":              {1, nil, slowInput(0)},
		"with evidence":       {EvidenceSeeds + 1, nil, slowInput(0)},
		"matching encoders":   {2, []setting{matching}, slowInput(300 * ms)},
		"outside encoders":    {3, []setting{outside}, slowInput(0)},
		"an input 300ms late": {4, nil, slowInput(300 * ms)},
		"an input 1s late":    {5, nil, slowInput(time.Second)},
		"a dead encoder":      {6, nil, func(w *world, site outcome.Site) { w.sites[site].encoder.kill() }},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked int
			story := func(w *world) (all lags) {
				c.ail(w, ailing)
				w.runFor(2 * settling)
				before := w.storeAt(tiebreaker).asked
				all = w.lagsIn(settling)
				asked = w.storeAt(tiebreaker).asked - before
				return all
			}
			ordinary := lagsOf(t, c.seed, story, c.settings...)
			all := lagsOf(t, c.seed, story, append(c.settings, tiebreakerAt(tiebreaker))...)
			t.Logf("it asked for %d segments; %v; with three encoding sites: %v", asked, all, ordinary)
			if asked > 0 || all.mean() > ordinary.mean()+100*ms {
				t.Error("the tiebreaker should get nothing, and cost under 100 ms")
			}
		})
	}
}

// Two encoding sites that are left share the bytes between both directions of their link. One sends them all to a tiebreaker, so that link must be twice as wide.
func TestATiebreakerNeedsLinksTwiceAsWideForTheLagOfThreeSites(t *testing.T) {
	const tiebreaker = 2
	for lost := range outcome.Site(tiebreaker) {
		t.Run(fmt.Sprint("site ", lost), func(t *testing.T) {
			t.Parallel()
			var worst, worstOfThree time.Duration
			for _, after := range []time.Duration{-200 * ms, 40 * ms, 160 * ms} {
				overWideLinks := func(w *world) lags {
					w.linkRate *= 2
					return loseSite(lost, after)(w)
				}
				a, b := lagsOf(t, 1, overWideLinks, tiebreakerAt(tiebreaker)), lagsOf(t, 1, loseSite(lost, after))
				t.Log(lost, after, a, "|", b)
				worst, worstOfThree = max(worst, a.worst()), max(worstOfThree, b.worst())
			}
			if t.Logf("worst %v; with three encoding sites %v", worst, worstOfThree); worst > worstOfThree+100*ms {
				t.Error("that is over 100 ms more")
			}
		})
	}
}

func TestLosingASiteBesideATiebreakerCostsWhatItDoesAmongThreeOnTheSameLinks(t *testing.T) {
	t.Parallel()
	story := loseSite(0, 40*ms)
	beside, amongThree := lagsOf(t, 1, story, tiebreakerAt(2)).worst(), lagsOf(t, 1, story).worst()
	expect := openbug.Expect(t, "dying-slot-is-late-beside-a-tiebreaker", "later than among three")
	if beside > amongThree+100*ms {
		expect.Errorf("the worst lag is %v, which is %v later than among three", beside, beside-amongThree)
	}
}
