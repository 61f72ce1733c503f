package synthetic_test

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestABookingThatIsMonthsAwayCostsItsStoreNoReports(t *testing.T) {
	marked := openbug.Expect(t, "far-bookings-load-the-nodes", "it is reported on")
	w := newWorld(t, start, nil)
	w.change(func(c *config.Cluster) { c.Channels[0].First += int64(90 * 24 * time.Hour / segment) })
	if w.run(30 * segment); len(w.stated) > 0 {
		marked.Error("90 days before its start, it is reported on")
	}
}
