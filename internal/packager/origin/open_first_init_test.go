package origin_test

import (
	"net/http"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// Its records are as 0.3.0 left them, with no note of the track's first key.
func TestAnOldRotatingTrackKeepsItsFirstInitSegmentWhileOnAir(t *testing.T) {
	marked := openbug.Expect(t, "old-tracks-first-init-expires", "answers 410")
	rotating := func(ch *config.Channel) *config.Channel {
		ch.Protect.Rotate = time.Minute
		return ch
	}
	simulateProtected(t, rotating, func(r *protectedRig) {
		names := r.name(r.record(r.rotation))
		r.leadNames = func(timeline.Slot) outcome.Names { return names }
		r.expired, r.lowWatermark = r.edge-200, r.edge-100
		r.list()
		if status := r.get("/live/news/360p/init.mp4").response.Load().Status; status != http.StatusOK {
			marked.Errorf("init.mp4 answers %d", status)
		}
	})
}
