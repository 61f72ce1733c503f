package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// A gap that names no init segment is like the track's first media, and so changes when that comes.
func TestAGapOfANeverFedTrackNamesItsFormatAfterARecovery(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(0, 100, 105)
	r.run(time.Minute)
	last := r.gap(104)
	archived := []ArchivedRecord{{r.ch.Name, presentation.Confirmed(r.hosts[1].Init(r.ch, 0, last.Record))}}
	for _, h := range r.hosts {
		h.saved = Saved{}
		h.mustOpen()
		h.RecallRecords(archived, r.now)
		h.Recover(r.now)
		h.Recall([]Recorded{{Channel: r.ch.Name, Below: 105, End: config.Forever}})
	}
	r.run(time.Minute)
	if gap := r.gap(r.ch.SlotAt(r.now.Wall) - 4); gap.GapInit != last.GapInit || gap.GapInit.IsZero() {
		t.Errorf("the gap names no format: %+v", gap)
	}
}
