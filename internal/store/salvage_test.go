package store

import (
	"testing"

	"lockstep/internal/plan/config"
)

// withMistakenEpoch returns the trio's cluster with its channel a slot later.
func (r *trio) withMistakenEpoch() *config.Cluster {
	wrong, mistaken := *r.cluster, *r.ch
	mistaken.Epoch = mistaken.Epoch.Add(r.ch.Duration())
	wrong.Channels = []*config.Channel{&mistaken}
	return &wrong
}

func TestCopiesAreSalvagedOnlyForTheirOwnTimeline(t *testing.T) {
	for name, c := range map[string]struct {
		wrongAtFirst, wrongLater, lostSnapshot bool
		suspects                               int
	}{
		"the same timeline":                  {suspects: 1},
		"another timeline":                   {wrongAtFirst: true, wrongLater: true},
		"an unknown one, which then changes": {wrongAtFirst: true, lostSnapshot: true},
	} {
		r := afterOneSlot(t)
		a, right := r.hosts[0], r.cluster
		batches := a.saved.Batches
		if c.lostSnapshot {
			batches = batches[1:]
		}
		if a.saved = (Saved{Damaged: true}); c.wrongAtFirst {
			r.cluster = r.withMistakenEpoch()
		}
		a.mustOpen()
		a.SetRoom(Room{Spare: 1 << 30, Files: map[uint32]int64{1: 1, 2: 1}})
		for _, records := range batches {
			a.Salvage(records, r.now)
		}
		if !c.wrongLater {
			a.Reconfigure(right, r.now)
		}
		if got := len(a.book.Suspects.All()); got != c.suspects {
			t.Errorf("%s: %d suspects; want %d", name, got, c.suspects)
		}
	}
}
