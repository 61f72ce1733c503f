package store

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestAStoreThatCannotRecordTheLossOfItsDiskStillLends(t *testing.T) {
	for _, lostDisk := range []bool{false, true} {
		r := afterOneSlot(t)
		b := r.hosts[1]
		if b.hung = true; lostDisk {
			b.loseDisk()
		} else {
			b.mustOpen()
		}
		b.WriteFailed(r.now)
		b.hung = false
		r.deliver(101)
		b.sendToFullStore(101, "only copy")
		r.feed(12 * time.Second)
		if state := r.stateOf(101); lostDisk && state == "gap" {
			openbug.Expect(t, "emptied-full-store-lends-nothing", "is a gap").Error("the slot that it has in memory is a gap")
		} else if state != "media" {
			t.Errorf("its disk is lost: %v; the slot is %s", lostDisk, state)
		}
	}
}
