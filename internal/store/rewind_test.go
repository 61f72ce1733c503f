package store

import (
	"testing"
	"time"
)

func TestASlotThatAJumpBackCutShortWaitsForItsSecondCopy(t *testing.T) {
	r := afterOneSlot(t)
	r.feed(r.ch.Start(102).Add(300 * time.Millisecond).Sub(r.now.Wall))
	for _, h := range r.hosts {
		h.Short(Ref{Channel: r.ch, Track: 0, Slot: 102}, r.now)
	}
	r.now.Wall = r.now.Wall.Add(-time.Second)
	r.feed(r.ch.Start(103).Sub(r.now.Wall))
	if state := r.stateOf(102); state != "open" {
		t.Fatalf("as the source ends the slot for the second time, it is %s", state)
	}
	r.supply(102, 103, 1, r.hosts...)
	r.feed(time.Second)
	r.hosts[0].expectMedia(102, 103)
}
