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
