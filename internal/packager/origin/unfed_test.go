package origin_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/test/openbug"
)

// unfedMapStatus returns the status of the init segment that a playlist of an unfed track names, or 200 if it names none.
func unfedMapStatus(t *testing.T, query func(*rig) string) int {
	status := 200
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		for _, row := range view.Rows {
			row.Tracks[1] = outcome.Choice{}
		}
		view.Inits, view.Unfed = outcome.Inits{{Track: 0}: r.inits[0]}, 1<<1
		r.origin.Publish(view)
		if named := regexp.MustCompile(`MAP:URI="(.*)"`).FindSubmatch(r.get("/live/news/audio/media.m3u8" + query(r)).is(200).Body); named != nil {
			status = r.get("/live/news/audio/" + string(named[1])).response.Load().Status
		}
	})
	return status
}

func TestThePlaylistOfATrackThatWasNeverFedNamesNoMissingInitSegment(t *testing.T) {
	if status := unfedMapStatus(t, func(*rig) string { return "" }); status != 200 {
		t.Errorf("its init segment answers %d", status)
	}
}

func TestARecordingOfATrackThatWasNeverFedNamesNoMissingInitSegment(t *testing.T) {
	query := func(r *rig) string { return fmt.Sprint("?start=", r.timeOf(r.edge-3), "&end=", r.timeOf(r.edge)) }
	if status := unfedMapStatus(t, query); status != 200 {
		openbug.Expect(t, "unfed-playlist-names-missing-init", "answers 404").Errorf("its init segment answers %d", status)
	}
}
