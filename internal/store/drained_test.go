package store

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// The stores have measured c's routes as slow while all three were fed, and measure nothing once b is not.
func TestASiteThatIsKnownToBeSlowStillComesBeforeADrainedOne(t *testing.T) {
	for _, spread := range []bool{false, true} {
		r := newTrio(t)
		if spread {
			clear(r.ch.Order[:])
		}
		delays := map[string]time.Duration{"c": 600 * time.Millisecond}
		r.lagged(100, 110, delays)
		r.replan(func(c *config.Cluster) { c.Sites[0].DrainFrom = r.ch.Start(114) })
		delays["b"] = encoderDown
		r.lagged(110, 115, delays)
		chosen := r.lagged(115, 130, delays)
		if len(chosen) < 13 || strings.Trim(chosen, "c") != "" {
			t.Errorf("with spread %v, slots are %q's", spread, chosen)
		}
	}
}
