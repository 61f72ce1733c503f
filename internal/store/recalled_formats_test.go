package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func TestAGapAfterARecoveryHasTheFormatOfTheLastArchivedSlot(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(avc, 100, 104)
	r.feedIn(hevc, 104, 105)
	r.run(time.Second)
	last := r.hosts[0].Slots(r.ch, 104, 105)[0].Tracks[0].Record
	archived := []ArchivedRecord{{r.ch.Name, presentation.WithMedia(r.hosts[0].Init(r.ch, 0, last), r.ch, 0, 104, r.initIn(hevc))}}
	for _, h := range r.hosts {
		h.saved = Saved{}
		h.mustOpen()
		h.RecallRecords(archived, r.now)
		h.Recover(r.now)
		h.Recall([]Recorded{{Channel: r.ch.Name, Below: 105, End: config.Forever}})
	}
	r.run(time.Minute)
	if gap := r.gap(r.ch.SlotAt(r.now.Wall) - 4); gap.GapInit != outcome.DigestOf(r.initIn(hevc)) {
		t.Errorf("the gap does not have the last format: %+v", gap)
	}
}
