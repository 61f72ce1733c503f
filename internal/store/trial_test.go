package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/test/openbug"
)

// The last site has an encoding of its own, two seconds behind the others'. They lack the first slot and the last.
func TestASiteThatWasPlacedOnTrustFillsNoSlotUntilItsPicturesAreBorneOut(t *testing.T) {
	const slots = 8
	for name, c := range map[string]struct {
		luma                byte
		still, restarts     bool
		oneIsUnfed, isAlone bool
		fills               bool
	}{
		"a delay":                        {luma: 100, fills: true},
		"a delay, and one site to match": {luma: 100, oneIsUnfed: true, fills: true},
		"a delay, and no other site":     {luma: 100, isAlone: true, fills: true},
		"other timestamps":               {luma: 200, oneIsUnfed: true},
		"other timestamps and a restart": {luma: 200, oneIsUnfed: true, restarts: true},
		"a still picture":                {luma: 100, still: true},
	} {
		r, encoders := newFedTrio(t)
		r.hosts[0].OpenGate(outcome.Corrected)
		feed := func(lasts time.Duration) { r.feedAt(lasts, encoders, 0, 0, -2*time.Second) }
		feed(20 * time.Second)
		first := r.ch.SlotAt(r.now.Wall) - 1
		for n := first; n < first+slots; n++ {
			for site, h := range r.hosts {
				ref, e := Ref{Channel: r.ch, Slot: n}, outcome.Evidence{Measured: true, Fingerprint: 1, Size: 1000, Pictures: 50, Luma: [8]byte{100}}
				if c.still {
					e.Frozen = 2000
				}
				switch {
				case site == 2:
					e.Fingerprint, e.Size, e.Luma[0] = 2, 2000, c.luma
					h.sendWith(e, ref)
				case n == first, n == first+slots-1, c.isAlone, c.oneIsUnfed && site == 1:
					h.Short(ref, r.now)
				default:
					h.sendWith(e, ref)
				}
			}
			if c.restarts && n == first+2 {
				r.hosts[2].mustOpen()
			}
			if c.isAlone {
				r.feedFrom(2, 2*time.Second, encoders, 0, 0, -2*time.Second)
			} else {
				feed(2 * time.Second)
			}
		}
		feed(6 * time.Second)
		for i, slot := range r.hosts[0].Slots(r.ch, first, first+slots) {
			isGap := (i == 0 || i == slots-1) && !c.fills
			switch got := slot.Tracks[0].State; {
			case got == "gap" && c.fills && (i == 0 || c.isAlone && i < slots-1):
				openbug.Expect(t, "site-on-trial-loses-its-slots", "though a site had it").Errorf("with %s, slot %d is a gap though a site had it", name, i)
			case got != map[bool]string{false: "media", true: "gap"}[isGap]:
				t.Errorf("with %s, slot %d is %s", name, i, got)
			}
		}
	}
}
