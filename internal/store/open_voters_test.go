package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
	"lockstep/test/openbug"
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

func TestAChannelStartsThoughAnImportCouldNotSettleTwoSites(t *testing.T) {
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

		var judge testing.TB = t
		if settled[1] == "" {
			judge = openbug.Expect(t, "import-leaves-one-voter", "has 1 voters")
		}
		if n := r.countVoters(); n < 2 {
			judge.Errorf("with %q settled, the channel has %d voters", settled, n)
		}
	}
}

func TestAPackagersLeftOverFolderStopsNoStoresThatAreStarting(t *testing.T) {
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

		var judge testing.TB = t
		if starting == 3 {
			judge = openbug.Expect(t, "left-over-folder-stops-starting-stores", "has 0 voters")
		}
		if n := r.countVoters(); n < 2 {
			judge.Errorf("after %d stores have started, the channel has %d voters", starting, n)
		}
	}
}
