package clip

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAClipAcrossAReplacedLadderHasTheVideoThatLastsLongest(t *testing.T) {
	for change, want := range map[int]int{1: 0, 5: 1} {
		r := newRecording("xxxxxx")
		for n, row := range r.Rows {
			for i, track := range r.Channel.Tracks {
				if track.Kind == config.Video && (i == 0) == (n < change) {
					row.Tracks[i] = outcome.Choice{Marks: outcome.Absent}
				}
			}
		}
		result, err := Export(t.Context(), r.request(t), new(memoryFile))
		if err != nil || result.Tracks[0] != r.Channel.Tracks[want].Name {
			t.Errorf("with the best track alone from slot %d of 6, the clip has %q: %v", change, result.Tracks, err)
		}
	}
}
