package store

import (
	"errors"
	"testing"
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
