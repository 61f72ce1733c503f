package store

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/outcome"
)

func TestOnlyATiebreakerRefusesUploads(t *testing.T) {
	r := newTrio(t)
	next := *r.cluster
	next.Sites[2].Tiebreaker = true
	for site, h := range r.hosts {
		h.Reconfigure(&next, r.now)
		_, err := h.Begin(Ref{Channel: r.ch, Slot: r.ch.SlotAt(r.now.Wall)}, r.now)
		if errors.Is(err, ErrTiebreaker) != (site == 2) {
			t.Errorf("site %d answers %v", site, err)
		}
	}
}

// Two sites cannot outvote each other, and an hour lies between their timestamps.
func TestTheOrderChoosesBetweenUnrelatedFeedsBesideATiebreaker(t *testing.T) {
	for first, want := range []string{"a", "b"} {
		r, encoders := newFedTrio(t)
		r.cluster.Sites[2].Tiebreaker = true
		r.ch.Order = [outcome.Sites]outcome.Site{outcome.Site(first), outcome.Site(1 - first), 2}
		for _, step := range []struct {
			when      string
			ahead     []time.Duration
			placed    string
			decisions uint64
		}{
			{"at the start", []time.Duration{0, time.Hour}, want, 1},
			{"a while later", []time.Duration{0, time.Hour}, want, 1},
			{"after both have jumped", []time.Duration{2 * time.Hour, 4 * time.Hour}, want, 2},
			{"once they are alike", []time.Duration{6 * time.Hour, 6 * time.Hour}, "ab", 3},
		} {
			r.feedAt(20*time.Second, encoders, step.ahead...)
			if placed := placedSites(encoders); placed != step.placed || encoders[0].Decided() != step.decisions {
				t.Errorf("with %s first, %q are placed %s, by decision %d", want, placed, step.when, encoders[0].Decided())
			}
		}
	}
}
