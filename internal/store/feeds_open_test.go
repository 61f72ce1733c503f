package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/test/openbug"
)

// The first site has missed a correction of drift, and has only the track that the others lack.
func TestATrackThatOneSiteHasUnderAnOlderAnchorIsPublished(t *testing.T) {
	const n = 105
	for _, correction := range []int64{0, 45000} {
		r := withTwoTracks(t, n)
		for site, h := range r.hosts {
			track := min(site, 1)
			e := outcome.Evidence{Measured: true, Anchor: outcome.AnchorID{Offset: correction * int64(track)}, Fingerprint: 1, Size: 1000}
			h.sendWith(e, Ref{Channel: r.ch, Track: track, Slot: n})
			h.Short(Ref{Channel: r.ch, Track: 1 - track, Slot: n}, r.now)
		}
		r.feed(6 * time.Second)
		states := map[string]int{}
		for _, report := range r.hosts[1].Slots(r.ch, n, n+1)[0].Tracks {
			states[report.State]++
		}
		switch {
		case correction == 0 && states["media"] == 2:
		case correction != 0 && states["media"] == 1 && states["open"] == 0:
			openbug.Expect(t, "track-of-another-anchor-is-a-gap", "is a gap").Errorf("one track is a gap")
		default:
			t.Errorf("with anchors %d ticks apart, the tracks are %v", correction, states)
		}
	}
}
