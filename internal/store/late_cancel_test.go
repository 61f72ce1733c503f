package store

import (
	"testing"
	"time"

	"lockstep/internal/media/scte35"
)

func TestEveryStoreReportsThatACancelledBreakHasAired(t *testing.T) {
	for _, cancels := range []bool{false, true} {
		r := newTrio(t)
		r.slotsWithBreaks(100, 103)
		r.hosts[0].signal(scte35.Out, -4*time.Second)
		listed := r.slotsWithBreaks(103, 108)
		if cancels {
			r.hosts[2].signal(scte35.Cancel, -2*time.Second)
		}
		if r.slotsWithBreaks(108, 112); len(listed) == 0 {
			t.Fatal("no break was listed")
		}
		for _, h := range r.hosts {
			if got := h.LateCancels(r.ch); len(got) > 1 || cancels != (len(got) == 1 && got[0].End > got[0].Start) {
				t.Errorf("cancelled: %t; %s reports %+v", cancels, h.name, got)
			}
		}
	}
}
