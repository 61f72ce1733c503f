package sim

import (
	"testing"
	"time"
)

// playAlone leaves one site alone for so long that its store folds its backlog. That restarts twice, and so must read it back from
// its ledger. More faults come as the sites meet.
func playAlone(seed uint64) Result {
	return play(seed, traceOf(seed), func(w *world) {
		w.perform(scene{"alone", []setting{twoSeconds, dutiful}, func(w *world) {
			w.unlucky = w.anySite()
			s := w.storeAt(w.unlucky)
			var heal func()
			if a, b := w.unlucky.Others(); w.dice.chance(0.5) {
				heal = together(w.storeAt(a).kill(), w.storeAt(b).kill())
			} else {
				heal = w.harm(int(w.unlucky), true, true, 1, cut)
			}
			w.during(w.dice.between(140*time.Second, 170*time.Second), nothing)
			for range 2 {
				w.during(100*ms, s.cutPower())
				w.during(w.dice.between(2*time.Second, 10*time.Second), nothing)
			}
			w.during(0, heal)
			w.disturb(w.drawMenu(), w.dice.skewed(time.Second, 10*time.Second), nil)
			w.heal(func(*activeFault) bool { return true })
			w.runFor(30 * time.Second)
		}}, w.drawCluster())
	})
}

func TestAFoldedBacklogThroughFaults(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := playAlone(seed)
		if r.Violation != nil || r.Marks["folded slots read back"] == 0 {
			t.Errorf("seed %d: %d pages read back; violation: %v", seed, r.Marks["folded slots read back"], r.Violation)
		}
	})
}
