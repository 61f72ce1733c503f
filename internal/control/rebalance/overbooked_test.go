package rebalance

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

// bookIn gives the first group so many matches, all for the same two hours.
func (w *world) bookIn(d time.Duration, count int) {
	w.add(count, "large", 0, func(ch *config.Channel) {
		ch.First, ch.End = ch.SlotFrom(w.now.Add(d)), ch.SlotFrom(w.now.Add(d+2*time.Hour))
	})
}

func TestBookingsLeaveAnOverbookedNodeForNewOnesAndStayThere(t *testing.T) {
	w := newWorld(t, 2)
	w.add(20, "small", 1, pin) // so the first group looks the idler one
	w.bookIn(48*time.Hour, 600)
	if !w.tick().IsOverbooked("a-store-0", load.Onward(w.now)) {
		t.Fatal("there is room")
	}
	w.run(10 * time.Minute)
	for _, node := range w.Nodes.Nodes() {
		if w.tick().IsOverbooked(node.Name, load.Onward(w.now)) {
			t.Errorf("%s has %d channels", node.Name, w.count(node.Name))
		}
	}
	w.expectNoMove(2 * stayFor)
}

func TestAnOverbookedNodeIsNamedOnceTheTimeIsNear(t *testing.T) {
	w := newWorld(t, 1)
	w.bookIn(load.FarAhead+5*time.Minute, 600)
	if w.expectNoMove(4 * time.Minute); len(w.Stuck()) > 0 {
		t.Errorf("far ahead it says %v", w.Stuck())
	}
	if w.expectNoMove(2 * time.Minute); !strings.Contains(w.Stuck()["b-store-0"], "overbooked when ch0 starts") {
		t.Errorf("it says %v", w.Stuck())
	}
}
