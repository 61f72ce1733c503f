package synthetic_test

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
)

// The machine stands still with a slot's last frames on their way. A virtual machine may wake with only its wall
// clock moved on. The kernel stamps datagrams by that clock, so they seem to have waited since before they were made.
func TestFramesThatWereUnderWayAsTheMachineStoodStillAreKept(t *testing.T) {
	for _, stall := range []time.Duration{1500 * ms, 3 * time.Second, 7900 * ms, 50 * time.Second} {
		for name, c := range map[string]struct{ mono, wall, waited time.Duration }{
			"in the socket":                   {mono: stall, waited: stall},
			"still at the source":             {mono: stall},
			"only the wall clock has gone on": {wall: stall, waited: stall},
		} {
			t.Run(fmt.Sprint(name, " for ", stall), func(t *testing.T) {
				w := newWorld(t, start, nil)
				w.run(2 * segment)
				stalled := w.encoder
				w.encoder = nil
				w.run(2*segment + 100*ms)
				w.encoder, w.now, w.skew = stalled, w.now+c.mono, c.wall
				stalled.Tick(w.instant())
				stalled.Receive(w.unread, c.waited, w.instant())
				w.run(w.now + 5*segment)
				w.expect("C", "C")
				if got := stalled.Count(synthetic.Wild); got > 0 {
					t.Errorf("%d frames were called wild: %s", got, &w.log)
				}
			})
		}
	}
}
