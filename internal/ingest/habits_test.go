package ingest

import (
	"net/url"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestATrackThatTrailsFromItsStartIsWaitedFor(t *testing.T) {
	const first, trailsBy = 16, 7
	for _, isDead := range []bool{false, true} {
		r := newRig(t, true)
		r.progressSource.Uploading(Habits{Trails: trailsBy * 2 * time.Second})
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
	} else if lost > 0 {
		openbug.Expect(t, "trailing-track-starts-with-gaps", "are given up").Errorf("its first %d slots are given up", lost)
	}
}

func FuzzParseHabits(f *testing.F) {
	for _, query := range []string{"", "trails=14s&silence=kept", "silence=lost", "silence=yes", "trails=-1s", "trails=61s", "trails="} {
		f.Add(query)
	}
	ch := &config.Channel{Segment: timeline.NewRatio(2, 1)}
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		h, err := ParseHabits(ch, query)
		known := h.Silence == "" || h.Silence == SilenceKept || h.Silence == SilenceLost
		if !known || h.Trails < 0 || h.Trails > time.Minute || err == nil && string(h.Silence) != query.Get("silence") {
			t.Errorf("%q gives %+v, %v", text, h, err)
		}
	})
}
