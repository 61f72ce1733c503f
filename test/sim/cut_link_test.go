package sim

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/outcome"
)

// Each of the two sites that are apart takes itself and the far one for the route, and leads a ballot when that fails.
func TestSlotsAreDecidedInTimeThroughAFarSiteWhileTheLinkBetweenTheOthersIsCut(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := play(seed, nil, func(w *world) {
				buildChannels(w, 6, 0, 1)
				for near := range outcome.Site(2) {
					w.net[near][2].delay, w.net[2][near].delay = 150*ms, 150*ms
				}
				w.runFor(10 * time.Second)
				w.splitOthers(2)
				w.observe()
				w.runFor(6 * time.Second)
				end := w.now + 30*time.Second
				if _, lag := w.until(func() bool { return w.now >= end }); lag > w.segment() {
					t.Errorf("the worst lag is %v", lag)
				}
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}
