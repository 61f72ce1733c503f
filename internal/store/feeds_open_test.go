package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAGapAfterARecoveryHasTheFormatOfTheLastArchivedSlot(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(avc, 100, 104)
	r.feedIn(hevc, 104, 105)
	r.run(time.Second)
	last := r.hosts[0].Slots(r.ch, 104, 105)[0].Tracks[0].Record
	archived := []ArchivedRecord{{r.ch.Name, r.hosts[0].Init(r.ch, 0, last)}}
	for _, h := range r.hosts {
		h.saved = Saved{}
		h.mustOpen()
		h.RecallRecords(archived, r.now)
		h.Recover(r.now)
		h.Recall([]Recorded{{Channel: r.ch.Name, Below: 105, End: config.Forever}})
	}
	r.run(time.Minute)
	switch gap := r.gap(r.ch.SlotAt(r.now.Wall) - 4); gap.GapInit {
	case outcome.DigestOf(r.initIn(hevc)):
	case outcome.DigestOf(r.initIn(avc)), outcome.Digest{}:
		openbug.Expect(t, "recovery-misses-the-newest-format", "format before").Errorf("the gap has the format before the last")
	default:
		t.Errorf("the gap has a format that the track never had: %+v", gap)
	}
}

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
