package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
)

// A segment that can never be taken is tried twice a second: at every site, or at one while another has a short copy and the third is down.
func TestASegmentThatIsRetriedInVainIsAGapInTime(t *testing.T) {
	for _, siteDown := range []bool{false, true} {
		r := afterOneSlot(t)
		retrying, ref := r.hosts, Ref{Channel: r.ch, Track: 0, Slot: 101}
		if siteDown {
			r.hosts, retrying = r.hosts[:2], r.hosts[:1]
		}
		r.feed(r.ch.Start(102).Sub(r.now.Wall))
		if siteDown {
			r.hosts[1].Short(ref, r.now)
		}
		for due := r.ch.Start(102 + outcome.PauseSlots); r.stateOf(101) == "open" && r.now.Wall.Before(due); r.feed(time.Second / 2) {
			for _, h := range retrying {
				_, err := h.Begin(ref, r.now)
				r.check(err)
				h.Discount(ref) // as the adapter does, from the second try on
			}
		}
		if got := r.stateOf(101); got != "gap" {
			t.Errorf("with a site down: %v, the slot is %s three segments after its end", siteDown, got)
		}
	}
}
