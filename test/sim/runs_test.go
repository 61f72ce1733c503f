package sim

import (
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
