package sim

import (
	"strings"
	"testing"

	"lockstep/internal/outcome"
)

// A store decides the lead and dies before it says so. Its peers decide a gap for a track that the slot lacks.
func TestAbsentMayOverrideAGapBeforeTheLeadIsAnnounced(t *testing.T) {
	if v := Run(3400023870, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestTheCheckerRefusesAnAbsentThatTheLeadDoesNotBearOut(t *testing.T) {
	for name, ahead := range map[string]int64{"before the lead's outcome": 1, "after it": -2} {
		v := play(TextSeeds, nil, func(w *world) {
			w.build(w.drawCluster())
			w.runFor(grace + 6*w.segment())
			ch := w.channels[0]
			n := w.liveSlot(ch) + ahead
			w.stores[0].checkOutcome(ch, len(ch.Tracks)-1, n, n+1, outcome.Decree{Marks: outcome.Absent})
			w.runFor(6 * w.segment())
		}).Violation
		if v == nil || !strings.Contains(v.String(), "two outcomes") || !strings.Contains(v.String(), "absent") {
			t.Errorf("%s: %v", name, v)
		}
	}
}

// The seed above no longer changes its ladder, so this tells the checker the same story.
func TestTheCheckerLetsAnAbsentOverrideAGapUntilTheLeadIsAnnounced(t *testing.T) {
	v := play(TextSeeds, nil, func(w *world) {
		w.build(w.drawCluster())
		w.runFor(grace + 6*w.segment())
		ch := w.channels[0]
		track, n := len(ch.Tracks)-1, w.liveSlot(ch)+1
		w.stores[1].checkOutcome(ch, track, n, n+1, outcome.Decree{})
		w.stores[0].checkOutcome(ch, track, n, n+1, outcome.Decree{Marks: outcome.Absent})
		if !ch.fate(track, n).calledAbsent {
			t.Error("the lead's outcome will not be held to it")
		}
	}).Violation
	if v != nil {
		t.Error(v)
	}
}
