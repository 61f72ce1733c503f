package store

import (
	"encoding/json"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/test/openbug"
)

func TestAStoresStatusShowsThatACancelledBreakHasAired(t *testing.T) {
	status := map[bool]string{}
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
		text, err := json.Marshal(r.hosts[1].Status(r.now).Channels)
		r.check(err)
		status[cancels] = string(text)
	}
	if status[true] == status[false] {
		openbug.Expect(t, "late-cancel-is-no-incident", "says nothing").Error("the status says nothing of the cancel")
	}
}
