package origin_test

import (
	"regexp"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestATrackWithNoNoteOfItsFirstKeyLosesOnlyAnInitSegmentThatNoManifestNames(t *testing.T) {
	rotating := func(ch *config.Channel) *config.Channel {
		ch.Protect.Rotate = time.Minute
		return ch
	}
	simulateProtected(t, rotating, func(r *protectedRig) {
		names := r.name(r.record(r.rotation))
		r.leadNames = func(timeline.Slot) outcome.Names { return names }
		r.expired, r.lowWatermark = r.edge-200, r.edge-100
		r.list()
		if status := r.get("/live/news/360p/init.mp4").response.Load().Status; status != 410 {
			t.Errorf("init.mp4 answers %d", status)
		}
		playlist := r.get("/live/news/360p/media.m3u8").response.Load()
		named := regexp.MustCompile(`MAP:URI="([^"]+)"`).FindAllSubmatch(playlist.Body, -1)
		if len(named) == 0 {
			t.Fatalf("the playlist has no map:\n%s", playlist.Body)
		}
		for _, file := range named {
			if status := r.get("/live/news/360p/" + string(file[1])).response.Load().Status; status != 200 {
				t.Errorf("%s is listed, and answers %d", file[1], status)
			}
		}
	})
}
