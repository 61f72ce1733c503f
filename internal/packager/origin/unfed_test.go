package origin_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/test/openbug"
)

// unfedMapStatus returns the status of the init segment that a playlist of an unfed track names, or 200 if it names none.
func unfedMapStatus(t *testing.T, marks outcome.Marks, query func(*rig) string) int {
	status := 200
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		for _, row := range view.Rows {
			row.Tracks[1] = outcome.Choice{Marks: marks}
		}
		view.Inits, view.Unfed = outcome.Inits{{Track: 0}: r.inits[0]}, 1<<1
		r.origin.Publish(view)
		if named := regexp.MustCompile(`MAP:URI="(.*)"`).FindSubmatch(r.get("/live/news/audio/media.m3u8" + query(r)).is(200).Body); named != nil {
			status = r.get("/live/news/audio/" + string(named[1])).response.Load().Status
		}
	})
	return status
}

// namesNoMissingInit tries gaps that are marked as before the track's first media, and gaps that are not.
func namesNoMissingInit(t *testing.T, query func(*rig) string) {
	if status := unfedMapStatus(t, outcome.Unfed, query); status != 200 {
		t.Errorf("its init segment answers %d", status)
	}
	if status := unfedMapStatus(t, 0, query); status != 200 {
		openbug.Expect(t, "unfed-playlist-names-missing-init", "answers 404").Errorf("its init segment answers %d", status)
	}
}

func TestThePlaylistOfATrackThatWasNeverFedNamesNoMissingInitSegment(t *testing.T) {
	namesNoMissingInit(t, func(*rig) string { return "" })
}

func TestARecordingOfATrackThatWasNeverFedNamesNoMissingInitSegment(t *testing.T) {
	namesNoMissingInit(t, func(r *rig) string { return fmt.Sprint("?start=", r.timeOf(r.edge-3), "&end=", r.timeOf(r.edge)) })
}
