package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
)

func (r *trio) expectEnd(want timeline.Slot, hosts ...*host) {
	r.tb.Helper()
	for _, h := range hosts {
		if got := h.channels[r.ch.ID()].voters.End(); got != want {
			r.tb.Errorf("%s has the end %d, want %d", h.name, got, want)
		}
	}
}

// Only b hears of the end in time, and a2 comes after it. When the others get the file, c loses its disk before it may vote.
func TestAnEndIsDecidedThoughADiskIsLostAndAMoveIsLate(t *testing.T) {
	r := afterOneSlot(t)
	all, a2 := r.hosts, r.moveFirstSite(104)
	b, c := all[1], all[2]
	r.play(101, 106)
	r.cutLinks([2]string{"c", "a"}, [2]string{"c", "b"}, [2]string{"c", "a2"})
	r.hosts = []*host{b}
	r.replan(func(*config.Cluster) { r.ch.End = 108 })
	r.hosts = all
	r.run(r.ch.Start(110).Sub(r.now.Wall))
	r.join(a2)
	r.run(4 * time.Second)

	r.cut = nil
	r.replan(func(*config.Cluster) {})
	r.run(time.Second)
	c.loseDisk()
	r.run(20 * time.Second)
	r.expectEnd(108, b, c, a2)
}

// The file of a and c has no end. They have sealed for b's ballot, and b goes away.
func TestAChannelGoesOnIfTheOnlyStoreThatWouldEndItGoesAway(t *testing.T) {
	for _, forgets := range []bool{false, true} {
		r := afterOneSlot(t)
		a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
		for _, h := range []*host{a, c} {
			h.channels[r.ch.ID()].hearStore(h.peers.Named("b"), &wire.Proposal{Record: voterset.Record{Promised: 4, Seal: 102, Clear: 102}, Wish: voterset.Wish{End: 102}})
		}
		if r.hosts = []*host{a, c}; forgets {
			b.saved = Saved{}
			r.join(b)
		}
		r.supply(101, 104, 1, a, c)
		r.run(time.Second)
		if e := a.channels[r.ch.ID()].tracks[0].Ledger().At(103); e == nil || e.Val.IsGap() {
			t.Errorf("b forgets: %v; slot 103 has %+v", forgets, e)
		}
	}
}
