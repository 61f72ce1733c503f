package policy

import (
	"testing"
	"time"
)

func TestOverloadedStoresWaitLongForAReceiverUnlessItKeepsNothing(t *testing.T) {
	sc := Scene{Segment: 2 * time.Second, RepairAfter: 250 * time.Millisecond}
	sc.Peers[1].Ejects, sc.Peers[2].Ejects = 0b001, 0b111
	sc.MarkOverloaded()
	var c Contest
	if busy, full := c.crossingWait(&sc, 1), c.crossingWait(&sc, 2); busy != PresumedDown || full != sc.routeWait() {
		t.Errorf("a busy receiver has %v, and one with a full disk %v", busy, full)
	}
}
