package sim

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// playStep books a match, has some hosts' clocks be wrong for a while before it starts, and demands all of it.
func playStep(seed uint64, steady bool, step time.Duration, stop func(*process) func()) Result {
	return play(seed, nil, func(w *world) {
		buildChannels(w, 1, 0, 1)
		if steady {
			w.keepSteadyTime()
		}
		w.runFor(6 * time.Second)
		speaks := add(&w.source.silent, 1) // the source would otherwise tell the match's time before it starts
		w.addChannelAt(w.soon().Add(40 * time.Second))
		match := w.channels[1]
		end := match.First + match.Slots(6)
		w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels[1].End = end }))
		match.sacred = [2]int64{match.First + match.Slots(1), end}
		w.runFor(2 * time.Second)

		hosts := w.everyProcess()
		if seed%2 == 1 {
			hosts = []*process{w.stores[0].process, w.stores[1].process}
		}
		restart, right := each(hosts, stop), each(hosts, func(p *process) func() { return p.setClock(step) })
		w.during(time.Second, restart)
		w.during(15*time.Second, right)
		w.during(2*time.Second, speaks)
		w.runFor(match.Start(end).Sub(w.began) - w.now + 2*grace)
		if f := match.fate(0, end-1); len(f.copies) == 0 {
			w.failf("match lost", "no store has had the last slot of %s", match.Name)
		}
	})
}

func TestNoStepOfTheClocksLosesAMatch(t *testing.T) {
	stops := map[string]func(*process) func(){
		"running":   func(*process) func() { return nothing },
		"restarted": (*process).kill,
		"booted":    (*process).powerOff,
	}
	for name, stop := range stops {
		for _, step := range []time.Duration{90 * time.Second, time.Hour, 30 * 24 * time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, " ", step), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(2) {
					if r := playStep(seed, true, step, stop); r.Violation != nil {
						t.Errorf("seed %d: %v", seed, r.Violation)
					}
				}
			})
		}
	}
}

func TestCoresThatGoByTheirHostsClocksLoseTheMatch(t *testing.T) {
	if r := playStep(1, false, time.Hour, func(*process) func() { return nothing }); r.Violation == nil {
		t.Error("the story shows nothing")
	}
}
