package store

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/protocol/wire"
)

func TestAGapsCauseOutlastsARestart(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.keepAtThirdEncoder(8*time.Second, wire.Roomy, wire.Roomy, wire.Roomy)
	before := a.TimedSlots(r.ch, 101, 102)[0].Why
	for _, from := range []string{"its log", "a snapshot"} {
		a.mustOpen()
		r.run(5 * time.Second)
		if after := a.TimedSlots(r.ch, 101, 102)[0].Why; r.stateOf(101) != "gap" || before == "" || after != before {
			t.Errorf("the slot is %s because %q, and after a start from %s because %q", r.stateOf(101), before, from, after)
		}
	}
}

func TestASlotSaysThatItWaitsForASilentEncoder(t *testing.T) {
	r := waitingAfterOneSlot(t)
	for _, h := range r.hosts {
		h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Stalled: true, Pending: [][]Slots{{{From: 101, To: 103}}}}, r.now)
	}
	r.run(8 * time.Second)
	if why := r.hosts[0].TimedSlots(r.ch, 101, 102)[0].Why; !strings.Contains(why, "wait_for_encoder") {
		t.Errorf("the slot is %s because %q", r.stateOf(101), why)
	}
}
