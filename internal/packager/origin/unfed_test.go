package origin_test

import (
	"regexp"
	"testing"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/test/openbug"
)

func TestThePlaylistOfATrackThatWasNeverFedNamesNoMissingInitSegment(t *testing.T) {
	status := 200
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		for _, row := range view.Rows {
			row.Tracks[1] = outcome.Choice{}
		}
		view.Inits, view.Unfed = outcome.Inits{{Track: 0}: r.inits[0]}, 1<<1
		r.origin.Publish(view)
		if named := regexp.MustCompile(`MAP:URI="(.*)"`).FindSubmatch(r.get("/live/news/audio/media.m3u8").is(200).Body); named != nil {
			status = r.get("/live/news/audio/" + string(named[1])).response.Load().Status
		}
	})
	if status != 200 {
		openbug.Expect(t, "unfed-playlist-names-missing-init", "answers 404").Errorf("its init segment answers %d", status)
	}
}
