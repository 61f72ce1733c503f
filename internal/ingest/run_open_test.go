package ingest

import (
	"bytes"
	"testing"

	"lockstep/test/openbug"
)

// The handovers of the new store do not reach the old one until slot 18 has come.
func TestARunsNewInitSegmentCountsAtAStoreThatWasNotToldInTime(t *testing.T) {
	old, owner := newSite(t)
	old.as("A", audio).put(audio, fragment(sound(1500, 1594)))
	next := audioInit(0x11, 0x90, 0)
	owner.run = "A"
	owner.put(audio, join(next, fragment(sound(1594, 1688))))
	old.put(audio, fragment(sound(1688, 1782)))
	owner.handOverSome(len(owner.handovers))
	old.put(audio, fragment(sound(1782, 1875)))
	old.put(audio, join(next, fragment(sound(1875, 1969))))
	isOld := func(slot int) bool { return !bytes.Equal(old.saved[slot-17].init, owner.saved[0].init) }
	if isOld(20) {
		t.Error("the old init segment outlasts the encoder's own word")
	}
	if isOld(18) || isOld(19) {
		openbug.Expect(t, "cut-off-store-keeps-an-old-init", "old init segment").Errorf("slot 18 is passed on under the old init segment: %v, and slot 19: %v", isOld(18), isOld(19))
	}
}
