package ingest

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

func TestATrackThatTrailsFromItsStartIsWaitedFor(t *testing.T) {
	const first, trailsBy = 16, 7
	r, lost := newRig(t, true), 0
	for n := timeline.Slot(first); n < first+3*trailsBy; n++ {
		r.putSlot(audio, n)
		if n >= first+trailsBy {
			r.putSlot(video, n-trailsBy)
		}
		if r.pass(2 * time.Second); n > first && !r.owes(video, n-1) { // its deadline has passed
			lost++
		}
	}
	if lost > trailsBy {
		t.Errorf("%d slots are given up, so some after its first picture", lost)
	} else if lost > 0 {
		openbug.Expect(t, "trailing-track-starts-with-gaps", "are given up").Errorf("its first %d slots are given up", lost)
	}
}
