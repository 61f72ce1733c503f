package sim

import (
	"fmt"
	"testing"
	"time"
)

// A store that has lost its disk may not vote for 2 s after it gets its seat back. It returns at each eighth of a slot.
func TestNoSlotWaitsForAStoreThatHasJustTakenItsSeat(t *testing.T) {
	for eighth := range time.Duration(8) {
		t.Run(fmt.Sprint(int(eighth)), func(t *testing.T) {
			t.Parallel()
			r := play(1, nil, func(w *world) {
				buildChannels(w, 6, 0, 1)
				w.unlucky = 2
				w.runFor(w.segment() * eighth / 8)
				s := w.storeAt(2)
				restart := s.kill()
				s.wipe()
				w.during(time.Second, restart)
				w.runFor(time.Second) // the loss itself is not judged
				end := w.now + 8*time.Second
				_, lag := w.until(func() bool { return w.now >= end })
				if t.Logf("worst lag %v", lag); lag > 430*ms {
					t.Fail()
				}
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}
