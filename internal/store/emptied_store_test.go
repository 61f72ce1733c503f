package store

import (
	"testing"

	"lockstep/internal/outcome"
)

// One that has lost its disk as well has no stamp to speak under, so its peers take it for absent, and live stays on time.
func TestAStoreThatCannotWriteLendsOnlyIfItHasItsState(t *testing.T) {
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
		r.feed(outcome.PauseSlots * r.ch.SegmentDuration())
		r.expectStates(map[bool]string{false: "media", true: "gap"}[lostDisk], 101)
	}
}
