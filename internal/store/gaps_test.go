package store

import (
	"testing"
	"time"

	"lockstep/internal/protocol/wire"
)

// Every disk has room, and is too slow to save what its encoder has. Two sites lack slot 106, and the third's encoder has it.
func TestAPairThatIsLateItselfGivesUpNoSiteUntilItHasCaughtUp(t *testing.T) {
	r := afterOneSlot(t)
	run := func(d time.Duration, pair ...Slots) {
		for range d / StateEvery {
			for i, h := range r.hosts {
				pending := pair
				if i == 2 {
					pending = []Slots{{From: 101, To: 200}}
				}
				h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{pending}}, r.now)
				h.fill(wire.Roomy)
			}
			r.run(StateEvery)
		}
	}
	if run(18*time.Second, Slots{From: 101, To: 106}, Slots{From: 107, To: 200}); r.stateOf(106) != "open" {
		t.Fatalf("while live is late, the slot is %s", r.stateOf(106))
	}
	for n := range int64(9) {
		if n != 5 {
			r.hosts[0].complete(r.ch, 101+n, 1)
			r.hosts[1].complete(r.ch, 101+n, 1)
		}
	}
	if run(2*StateEvery, Slots{From: 110, To: 200}); r.stateOf(106) != "gap" {
		t.Errorf("once nothing else holds live up, the slot is %s", r.stateOf(106))
	}
}
