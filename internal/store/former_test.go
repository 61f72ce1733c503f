package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// playFor is play for the slots of so long from now.
func (r *trio) playFor(d time.Duration) {
	r.play(r.ch.SlotAt(r.now.Wall), r.ch.SlotAt(r.now.Wall.Add(d)))
}

// leaveOnlyCopy has store a confirm slot 106 while no other runs. The others then go on without it, when that slot is minutes old.
func (r *trio) leaveOnlyCopy(a *host) {
	others := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h == a })
	r.hosts = []*host{a}
	a.complete(r.ch, 106, 1)
	r.run(5 * time.Minute)
	r.hosts = others
	r.playFor(time.Minute)
}

func TestASlotBehindLiveWaitsForAnOldStoreThatIsCutOffWithItsOnlyCopy(t *testing.T) {
	for _, moves := range []bool{false, true} {
		var r *trio
		var a *host
		if moves {
			r, a = missHandover(t)
		} else {
			r = afterOneSlot(t)
			a = r.hosts[0]
			r.play(101, 106)
			r.deliver(106)
		}
		r.leaveOnlyCopy(a)
		if said := a.Releases(); len(said) > 0 {
			t.Errorf("it says %v, and has the only copy", said)
		}
		r.join(a)
		r.playFor(time.Minute)
		r.expectStates("media", 106)
		if said := a.Releases(); moves && len(said) != 1 {
			t.Errorf("it says %v, and has lent all that it had", said)
		}
	}
}

func TestADeadFormerStoreIsWaitedForUntilItIsReleasedOrAsLongAsASite(t *testing.T) {
	for _, released := range []bool{false, true} {
		r, a := missHandover(t)
		r.leaveOnlyCopy(a)
		r.expectStates("open", 106)
		if released {
			f, _ := r.ch.FormerHolder(a.name)
			r.replan(func(*config.Cluster) { r.ch.Assigned = r.ch.Assigned.Released(f.Release(r.ch.Name)) })
			r.playFor(10 * time.Second)
		} else {
			r.playFor(r.cluster.WaitForSite)
		}
		r.expectStates("gap", 106, 107)
	}
}

func TestAStoreReleasesAChannelOnlyOnceItsSuccessorVotes(t *testing.T) {
	r := afterOneSlot(t)
	a, a2 := r.hosts[0], r.moveFirstSite(106)
	if r.play(101, 112); len(a.Releases()) > 0 {
		t.Error("it says that it holds nothing more, and still votes in its successor's place")
	}
	if a.StandsBy(r.ch) {
		t.Error("it would refuse init segments while its successor is down")
	}
	r.join(a2)
	if r.play(112, 118); !a.StandsBy(r.ch) || a2.StandsBy(r.ch) || len(a.Releases()) != 1 || len(a2.Releases()) != 0 {
		t.Errorf("the old store says %v, and the new one %v", a.Releases(), a2.Releases())
	}
}
