package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// For more, give TestSeeds a -first of EvidenceSeeds or over.
func TestSeedsWithEvidence(t *testing.T) {
	t.Parallel()
	judged := 0
	for i := range uint64(48) {
		seed := i%3*PartSeeds + i%2*FlawSeeds + EvidenceSeeds + i
		r := Run(seed, nil)
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		judged += r.Marks["best copy judged"]
	}
	if judged < 100 {
		t.Errorf("only %d copies were judged", judged)
	}
}

// playWithRealEncoders plays a story on a cluster whose encoders all differ.
func playWithRealEncoders(seed uint64, story func(w *world, ch *channel)) Result {
	unlike := func(_ *world, c *config.Cluster) {
		c.RepairAfter, c.Channels = config.DefaultRepairAfter, c.Channels[:1]
		for i := range c.Sites {
			c.Sites[i].Encoders[0].Differ, c.Sites[i].Encoders[0].Habits = true, config.Habits{}
		}
	}
	return play(seed, nil, func(w *world) {
		w.inputQuality = func(outcome.Site, timeline.Slot) quality { return programme }
		w.perform(scene{"inputs", []setting{unlike}, func(w *world) { story(w, w.channels[0]) }}, w.drawCluster())
	})
}

// withRealEncoders plays it with several seeds, with and without parts.
func withRealEncoders(t *testing.T, story func(w *world, ch *channel)) {
	t.Helper()
	for i := range uint64(18) {
		seed := i%2*PartSeeds + EvidenceSeeds + i
		r := playWithRealEncoders(seed, story)
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	}
}

// spoil gives sites inputs of some quality in the slots [from, to).
func (w *world) spoil(q quality, sites outcome.SiteSet, from, to timeline.Slot) {
	before := w.inputQuality
	w.inputQuality = func(site outcome.Site, n timeline.Slot) quality {
		if sites.Has(site) && from <= n && n < to {
			return q
		}
		return before(site, n)
	}
}

func (w *world) makerOf(ch *channel, n timeline.Slot) outcome.Site {
	f := ch.fate(0, n)
	for _, c := range f.copies {
		if c.Value == f.value.Value && !c.init.IsZero() {
			return c.at.site
		}
	}
	w.failf("no media", "in slot %d", n)
	return 0
}

func TestNothingBlankAirsWhileASlowSiteHasTheProgramme(t *testing.T) {
	t.Parallel()
	withRealEncoders(t, func(w *world, ch *channel) {
		good := w.anySite()
		defer add(&w.sites[good].input.late, w.segment()*2/5)()
		w.runFor(grace)
		from := w.liveSlot(ch) + 1
		w.spoil(pick(w.dice, partlyBlank, blank, inactive), ^outcome.SiteSet(0).With(good), from, from+8)
		w.runFor(12 * w.segment())
		for n := from; n < from+8; n++ {
			if w.makerOf(ch, n) != good {
				w.failf("worse copy published", "in slot %d of the fault", n-from)
			}
		}
	})
}

func TestDamageAtASiteThatIsFarAheadDoesNotAir(t *testing.T) {
	t.Parallel()
	withRealEncoders(t, func(w *world, ch *channel) {
		ahead := w.anySite()
		second, third := (ahead+1)%outcome.Sites, (ahead+2)%outcome.Sites
		defer add(&w.sites[second].input.late, w.segment()/5)()
		defer add(&w.sites[third].input.late, w.segment()*2/5)()
		w.runFor(grace)
		n := w.liveSlot(ch) + 1
		w.spoil(damaged, outcome.SiteSet(0).With(ahead), n, n+1)
		w.spoil(pick(w.dice, programme, blank), outcome.SiteSet(0).With(second), n, n+1)
		w.runFor(5 * w.segment())
		if w.qualityAt(w.makerOf(ch, n), n) != programme {
			w.failf("worse copy published", "site %d made it, and site %d is ahead", w.makerOf(ch, n), ahead)
		}
	})
}

func TestTheOnlyGoodCopyAirsThoughItIsTheLast(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{250000720977, 1250000500448, 1250000710422} {
		if v := Run(seed, nil).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

func TestTheBetterOfTwoAirsWhileASiteIsDown(t *testing.T) {
	t.Parallel()
	withRealEncoders(t, func(w *world, ch *channel) {
		sites := w.dice.Perm(outcome.Sites)
		from := w.liveSlot(ch) + 1
		w.spoil(pick(w.dice, damaged, blank, inactive), outcome.SiteSet(0).With(outcome.Site(sites[1])), from, from+8)
		w.during(12*w.segment(), each(w.processesAt(sites[2]), (*process).kill))
		for n := from; n < from+8; n++ {
			if w.makerOf(ch, n) != outcome.Site(sites[0]) {
				w.failf("worse copy published", "in slot %d of the fault", n-from)
			}
		}
	})
}

func TestTheWorstCopyFillsWhatWouldBeAGap(t *testing.T) {
	t.Parallel()
	withRealEncoders(t, func(w *world, ch *channel) {
		fed := w.anySite()
		w.spoil(pick(w.dice, blank, inactive), outcome.SiteSet(0).With(fed), 0, config.Forever)
		defer w.demandMedia()()
		loseInput := func(s *site) func() { return together(add(&s.input.dropped[0], 1), add(&s.input.dropped[1], 1)) }
		w.during(8*w.segment(), each([]*site{w.sites[(fed+1)%outcome.Sites], w.sites[(fed+2)%outcome.Sites]}, loseInput))
		if w.makerOf(ch, w.liveSlot(ch)-ch.Slots(4)) != fed {
			w.failf("no fault", "another site has made the slot")
		}
	})
}

func TestARouteLeavesASiteThatKeepsLosingAndComesBackOnce(t *testing.T) {
	t.Parallel()
	withRealEncoders(t, func(w *world, ch *channel) {
		w.runFor(time.Minute) // until no site is ejected for its start
		from := w.liveSlot(ch) + 1
		sender := w.makerOf(ch, from-ch.Slots(3))
		for i := range int64(5) {
			w.spoil(damaged, outcome.SiteSet(0).With(sender), from+ch.Slots(4*i), from+ch.Slots(4*i)+1)
		}
		w.runFor(20*w.segment() + 30*time.Second)
		var changes []timeline.Slot
		for n, last := from, sender; n < w.liveSlot(ch)-ch.Slots(3); n++ {
			if w.makerOf(ch, n) != last {
				changes, last = append(changes, n-from), w.makerOf(ch, n)
			}
		}
		if len(changes) != 2 {
			w.failf("flapping", "the pictures changed site in slots %d of the fault, want there and back", changes)
		}
	})
}

// BenchmarkLagOfEvidence reports simulated time from a slot's end to its first listing, with inputs 40, 90 and 180 ms late.
func BenchmarkLagOfEvidence(b *testing.B) {
	for _, c := range []struct {
		name, focus string
		black       outcome.SiteSet
	}{{"none", "", 0}, {"healthy", badInputs, 0}, {"one black", badInputs, 0b001}, {"two black", badInputs, 0b011}, {"all black", badInputs, 0b111}} {
		b.Run(c.name, func(b *testing.B) {
			focus = c.focus
			defer func() { focus = "" }()
			var lags []time.Duration
			for seed := range uint64(100) {
				r := playWithRealEncoders(seed, func(w *world, ch *channel) {
					for i, site := range w.dice.Perm(outcome.Sites) {
						defer add(&w.sites[site].input.late, []time.Duration{40, 90, 180}[i]*ms)()
					}
					w.runFor(2 * grace)
					w.spoil(blank, c.black, w.liveSlot(ch), config.Forever)
					before := len(ch.edges)
					w.runFor(20 * w.segment())
					for _, e := range ch.edges[before:] {
						lags = append(lags, w.live(ch)-(w.now-e.at)-ch.Segment.Times(e.slot+1))
					}
				})
				if r.Violation != nil {
					b.Fatalf("seed %d: %v", seed, r.Violation)
				}
			}
			slices.Sort(lags)
			b.ReportMetric(float64(lags[len(lags)/2]/ms), "median-ms")
			b.ReportMetric(float64(lags[len(lags)*99/100]/ms), "p99-ms")
		})
	}
}

func TestAStoreThatHasJustTakenAChannelAwaitsItsOwnEvidence(t *testing.T) {
	if r := Run(2375000001240, nil); r.Violation != nil || r.Marks["best copy judged"] == 0 {
		t.Errorf("violation: %v", r.Violation)
	}
}

// In each, the site with the only sound copy has an encoder that trails by a part or two.
func TestAnEncoderThatTrailsByPartsIsStillAwaited(t *testing.T) {
	playSeeds(t, unmarked, 1270000000260, 1270000000505, 1270000000621)
}

// Only the loser knows that the third site's copy is short.
func TestAWinnerThatAwaitsTheThirdSiteIsNotPassedOver(t *testing.T) {
	playSeeds(t, unmarked, 1250042000008)
}
