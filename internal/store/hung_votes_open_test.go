package store

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestAStoreWhoseWriteHangsLendsItsOnlyCopy(t *testing.T) {
	r := afterOneSlot(t)
	b := r.hosts[1]
	r.deliver(101)
	b.hung = true
	r.deliver(101, "same", "same", "same")
	r.run(2 * TickEvery)
	r.deliver(102)
	b.sendToFullStore(102, "only copy")
	r.feed(12 * time.Second)
	switch state := r.stateOf(102); {
	case r.stateOf(101) != "media" || state != "media" && state != "gap":
		t.Errorf("a slot that all have is %s, and the next is %s", r.stateOf(101), state)
	case state == "gap":
		openbug.Expect(t, "hung-store-lends-nothing", "is a gap").Error("the slot that it has in memory is a gap")
	}
}
