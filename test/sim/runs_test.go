package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestFlawedCopiesMakeNoGapAndNothingLate(t *testing.T) {
	flawed := 0
	for i := range uint64(24) {
		seed := i%3*PartSeeds + FlawSeeds + i
		r := Run(seed, nil)
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		flawed += r.Marks["flawed copy"]
	}
	if flawed == 0 {
		t.Error("no copy had a flaw")
	}
}

// The old stores and the encoders run throughout, so every slot is on time. A third of the seeds restart the encoders meanwhile.
func TestAMoveToStoresThatAreDownCostsNothing(t *testing.T) {
	const keep = 10 * time.Second
	keepBriefly := func(_ *world, c *config.Cluster) {
		for i := range c.Sites {
			c.Sites[i].Encoders[0].Keep = keep
		}
	}
	for seed := range uint64(9) {
		move := func(w *world) {
			w.during(w.segment(), nothing)
			defer w.demandMedia()()
			w.onTime = true
			late := each(w.addGroup(), (*storeNode).kill)
			w.during(config.MoveTakes+2*config.MinNotice+2*keep, nothing)
			for _, s := range w.sites[:seed%3/2*outcome.Sites] {
				w.during(100*ms, s.encoder.kill())
				w.runFor(4 * w.segment())
			}
			w.onTime = false
			w.during(0, late)
			w.runFor(2 * grace)
		}
		r := play(seed, nil, func(w *world) { w.perform(scene{"late group", []setting{dutiful, keepBriefly}, move}, w.drawCluster()) })
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	}
}

// Messages take their time here, so two flawed sites may each act before they hear of the other's flaw.
func TestWithNoFaultAFlawedCopyIsNeverPublishedBesideABetter(t *testing.T) {
	unlike := func(_ *world, c *config.Cluster) {
		c.RepairAfter = config.DefaultRepairAfter
		for i := range c.Sites {
			c.Sites[i].Encoders[0].Differ, c.Sites[i].Encoders[0].Habits = true, config.Habits{}
		}
	}
	judged := 0
	watch := func(w *world) {
		ch := w.channels[0]
		from := w.liveSlot(ch)
		for n := from; n < from+10; n++ {
			w.runFor(w.segment())
			f := ch.fate(0, n-3)
			maker := slices.IndexFunc(f.copies, func(c *heldCopy) bool { return c.Value == f.value.Value && !c.init.IsZero() })
			allFlawed := w.flawsAt(0, n-3)&w.flawsAt(1, n-3)&w.flawsAt(2, n-3) != 0
			if maker < 0 || allFlawed {
				continue
			}
			judged++
			if store := f.copies[maker].at; w.flawsAt(store.site, n-3) != 0 {
				t.Errorf("seed %d: slot %d is %s's flawed copy", w.seed, n-3, store.name)
			}
		}
	}
	for seed := uint64(FlawSeeds); seed < FlawSeeds+40; seed++ {
		r := play(seed, nil, func(w *world) { w.perform(scene{"calm", []setting{unlike}, watch}, w.drawCluster()) })
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	}
	if judged < 200 {
		t.Errorf("only %d slots were judged", judged)
	}
}
