package origin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAnOutputsWindowOffersNothingThatIsTakenDown(t *testing.T) {
	simulate(t, func(r *rig) {
		r.openGate()
		r.addOutput(config.Output{Window: time.Minute, Delay: time.Minute})
		gone, g := r.edge-40, &r.ch.Tracks[0].Grid
		before, resumes := string(r.get(uk(playlist)).is(200).Body), fmt.Sprintf(`<S t="%d"`, g.Name(gone+1))
		r.get(uk(mpd)).lacks(resumes)

		r.takedowns = config.Takedowns{{Channel: "news", From: gone, To: gone + 1}}
		head, tail, flagged := strings.Cut(string(r.get(uk(playlist)).is(200).Body), "#EXT-X-GAP\n")
		equal(t, "the playlist has a gap", flagged, true)
		equal(t, "the gap", strings.Fields(tail)[1], fmt.Sprint(g.Name(gone), ".m4s"))
		equal(t, "the rest of the playlist", head+tail, before)
		r.get(uk(mpd)).has(resumes)

		r.takedowns = r.takedowns.With(config.Takedown{Channel: "news", From: r.edge - 100, To: r.edge - 29})
		r.get(uk(mpd)).is(410)
		r.publish(1, time.Second)
		r.get(uk(mpd)).has(fmt.Sprintf(`<SegmentTimeline><S t="%d"`, g.Name(r.edge-30)))
	})
}
