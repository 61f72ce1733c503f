package store

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

// withNoOrder returns a trio of differing encoders, just after slot 103. Its channel gives no order, and goes from a to b.
func withNoOrder(t *testing.T) *trio {
	r := newTrio(t)
	cluster, ch := *r.cluster, *r.ch
	for ch.Order = [outcome.Sites]outcome.Site{}; cluster.Preference(&ch, 0) != r.ch.Order; {
		ch.Name += "s"
	}
	r.cluster, r.ch, cluster.Channels = &cluster, &ch, []*config.Channel{&ch}
	for _, h := range r.hosts {
		h.saved = Saved{Batches: [][]byte{Format().Records}}
		h.mustOpen()
		h.putInits()
	}
	r.encode(100, 104, true)
	return r
}

// expectTurn is expectRoute, and no slot on the way may need a ballot either.
func (r *trio) expectTurn(from, to timeline.Slot, sender, receiver string) {
	r.tb.Helper()
	before := r.hosts[0].counters.Ballots + r.hosts[1].counters.Ballots
	r.expectRoute(from, to, sender, receiver)
	if ballots := r.hosts[0].counters.Ballots + r.hosts[1].counters.Ballots - before; ballots != 0 {
		r.tb.Errorf("the turn took %d ballots", ballots)
	}
}

func TestRoutesGoRoundAStoreForAsLongAsItIsBehind(t *testing.T) {
	r := withNoOrder(t)
	a := r.hosts[0]
	a.behindBy = farBehind
	r.expectTurn(104, 106, "b", "c")
	a.behindBy = 2 * policy.StaysAside // it has less to do now
	r.expectTurn(106, 120, "b", "c")
	a.behindBy = 0
	r.expectTurn(120, 126, "a", "b")
	if r.encode(126, 132, true); a.self.Aside.IsSet() {
		t.Errorf("it still says %+v", a.self.Aside)
	}
}

func TestNoRouteTurnsIfAllStoresAreBehind(t *testing.T) {
	r := withNoOrder(t)
	for _, h := range r.hosts {
		h.behindBy = farBehind
	}
	r.expectTurn(104, 110, "a", "b")
}

func TestNoRouteTurnsToStoresThatHaveABacklog(t *testing.T) {
	r := withNoOrder(t)
	for _, h := range r.hosts {
		h.SetSaturated(policy.Saturated)
	}
	r.encode(104, 105, true)
	a := r.hosts[0]
	a.behindBy = farBehind
	if r.encode(105, 108, true); a.self.Aside.IsSet() {
		t.Error("it stands aside")
	}
}

func TestNoRouteTurnsForOneStall(t *testing.T) {
	r := withNoOrder(t)
	r.hosts[0].clock.NoteWait(farBehind)
	r.expectTurn(104, 106, "a", "b")
}

func TestAChannelWithAnOrderKeepsASenderThatIsBehindButNotAReceiver(t *testing.T) {
	for behind, receiver := range []string{"b", "c"} {
		r := newTrio(t)
		r.encode(100, 104, true)
		r.hosts[behind].behindBy = farBehind
		r.expectTurn(104, 107, "a", receiver)
	}
}

func TestWhileASiteIsAwayTheStoreThatIsBehindOnlyReceives(t *testing.T) {
	r := withNoOrder(t)
	r.hosts = r.hosts[:2]
	r.expectRoute(104, 108, "a", "b")
	a, b := r.hosts[0], r.hosts[1]
	if b.MayReserve(Ref{Channel: r.ch, Slot: 108}, r.now) {
		t.Error("a receiver with time to spare leaves its own copy unwritten")
	}
	a.behindBy = farBehind
	a.SetSaturated(policy.Saturated)
	r.expectTurn(108, 111, "b", "a")
	if !a.MayReserve(Ref{Channel: r.ch, Slot: 111}, r.now) {
		t.Error("it writes its own copy")
	}
	if slack := a.fetched[len(a.fetched)-1].Slack; slack < farBehind {
		t.Errorf("its fetch has only %v more before the peer is blamed", slack)
	}
}
