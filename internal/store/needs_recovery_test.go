package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// countVoters returns how many stores vote on the channel's first slot.
func (r *trio) countVoters() (n int) {
	for _, h := range r.hosts {
		if h.votesOn(r.ch) {
			n++
		}
	}
	return n
}

func TestAChannelNeedsARecoveryOnlyIfAnImportCouldNotSettleTwoSites(t *testing.T) {
	for _, settled := range []config.VoterSet{{"", "b", "c"}, {"", "", "c"}} {
		r := newTrio(t)
		r.commit(func(c *config.Cluster) { c.Inherited = true })
		for _, h := range r.hosts[:2] {
			h.news().voters.VoterSets()[0].Members[h.site].Store = 1
		}
		r.follow(r.hosts...)
		imported := *r.ch
		imported.Creation = config.Creation{Voters: config.VoterSet{"a", "b", "c"}, Imported: true, Settled: settled}
		r.commit(func(c *config.Cluster) { c.Inherited, c.Channels[0] = false, &imported })
		r.follow(r.hosts...)
		r.run(time.Minute)
		if settled[1] == "" {
			if n := r.countVoters(); n != 1 {
				t.Errorf("%d stores vote, though the missing ones may have", n)
			}
			r.recoverLost()
		}
		if n := r.countVoters(); n < 2 {
			t.Errorf("with %q settled, the channel has %d voters", settled, n)
		}
	}
}

func TestAPackagersLeftOverFolderStopsOnlyStoresThatAllStart(t *testing.T) {
	for _, starting := range []int{1, 3} {
		r := afterOneSlot(t)
		for _, h := range r.hosts[:starting] {
			h.mustOpen()
		}
		ofATrial := witness.Stamp{Incarnation: 2, Boot: 1 << 60, Position: 9}
		for _, h := range r.hosts {
			r.check(h.Receive("p", wire.Seal(wire.Header{Yours: ofATrial}, nil), r.now))
		}
		r.run(time.Minute)
		if starting == 3 {
			if n := r.countVoters(); n > 0 {
				t.Errorf("%d stores vote, though all may have been formatted again", n)
			}
			r.recoverLost()
		}
		if n := r.countVoters(); n < 2 {
			t.Errorf("after %d stores have started, the channel has %d voters", starting, n)
		}
	}
}

func (r *trio) recoverLost() {
	for _, h := range r.hosts {
		if h.Status(r.now).LostState {
			h.Recover(r.now, "p")
		}
	}
	r.run(time.Minute)
}

func TestAnIncomingStoreNamesTheAbsentStoresThatMustHandOver(t *testing.T) {
	r := afterOneSlot(t)
	next := r.replan(func(c *config.Cluster) {
		for site := range c.Sites {
			c.Sites[site].Stores[1].Group = "second"
		}
		r.ch.Moves = []config.Move{{From: r.ch.Start(116), To: "second"}}
	}, "a2", "b2", "c2")
	r.hosts = nil
	r.join(next...)
	r.run(2 * time.Minute)
	if status := next[0].Status(r.now); !status.LostState || !slices.Equal(status.AwaitsHandover, []string{"b", "c"}) {
		t.Errorf("it can be recovered: %t, and waits for %q", status.LostState, status.AwaitsHandover)
	}
}
