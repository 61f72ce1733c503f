package ingest

import (
	"bytes"
	"testing"

	"lockstep/internal/media/cmaf"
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
	if isOld(19) {
		t.Error("the old init segment outlasts the cut")
	}
	if isOld(18) {
		openbug.Expect(t, "cut-off-store-keeps-an-old-init", "old init segment").Error("slot 18 is passed on under the old init segment")
	}
}

// The stores are cut off from each other from slot 17 to slot 19, and the run sends each of those to either.
// Then it goes on at either, and both must read it under the last init segment that it sent.
func TestARunsLastInitSegmentCountsAtBothStoresAfterACut(t *testing.T) {
	inits := [][]byte{stereo, audioInit(0x11, 0x90, 0), audioInit(0x11, 0x90, 0, 0)}
	for choices := range 1 << 5 {
		for _, again := range [][]byte{nil, inits[0], inits[2]} {
			old, owner := newSite(t)
			old.movesAt, old.run, owner.run = 1000, "A", "A"
			site, g := []*rig{old, owner}, &old.ch.Tracks[audio].Grid
			arrive := func() {
				for i := range site {
					r := site[i^choices>>4]
					r.handOverSome(len(r.handovers))
				}
			}
			var sent []byte
			put := func(to *rig, init []byte, n int64) {
				if init != nil {
					sent = init
				}
				to.put(audio, join(init, fragment(sound(g.FirstFrame(n), g.FirstFrame(n+1)))))
			}
			put(old, inits[0], 16)
			arrive()
			put(site[choices&1], inits[1], 17)
			put(site[choices>>1&1], again, 18)
			put(site[choices>>2&1], nil, 19)
			arrive()
			to := site[choices>>3&1]
			put(to, nil, 20)
			if want, _ := cmaf.Canonical(sent, g.Timescale, 0); !bytes.Equal(to.saved[len(to.saved)-1].init, want) {
				t.Errorf("with the choices %05b and %d bytes of init segment before slot 18, slot 20 is read under an earlier one", choices, len(again))
			}
		}
	}
}
