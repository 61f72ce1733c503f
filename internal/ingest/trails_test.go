package ingest

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func TestATrackThatTrailsFromItsStartIsWaitedFor(t *testing.T) {
	const first, trailsBy = 16, 7
	for _, isDead := range []bool{false, true} {
		r := newRig(t, true)
		r.ch.Trails = trailsBy * 2 * time.Second
		for n := timeline.Slot(first); n < first+3*trailsBy; n++ {
			r.putSlot(audio, n)
			if n >= first+trailsBy && !isDead {
				r.putSlot(video, n-trailsBy)
			}
			r.pass(2 * time.Second)
			if next := max(first, n+1-trailsBy); !r.owes(video, next) || !r.owes(video, n) || n > first+2 && r.owes(video, next-3) {
				t.Fatalf("dead: %t; after slot %d's sound, pictures are not owed from just before slot %d on", isDead, n, next)
			}
		}
	}
}

func TestAnUnstatedTrailCostsNoMoreSlotsThanItsLength(t *testing.T) {
	const first, trailsBy = 16, 7
	r, lost := newRig(t, true), 0
	for n := timeline.Slot(first); n < first+3*trailsBy; n++ {
		if r.putSlot(audio, n); n >= first+trailsBy {
			r.putSlot(video, n-trailsBy)
		}
		if r.pass(2 * time.Second); n > first && !r.owes(video, n-1) { // its deadline has passed
			lost++
		}
	}
	if lost > trailsBy {
		t.Errorf("%d slots are given up, so some after its first picture", lost)
	}
}
