package edition

import (
	"strings"
	"testing"
	"time"
)

// returns has the store c1 come back with what it kept.
func (l afterLoss) returns(kept State) *keeper {
	k := l.start(textOf(l.first))
	kept.IsStore = true
	k.put(kept)
	return k
}

// meets has a node hear the same report from some stores, and fetch their file.
func (k *keeper) meets(theirs State, stores ...string) {
	for _, name := range stores {
		k.heard[name] = lately[Report]{theirs.Report(), time.Now().Add(time.Hour)}
	}
	k.reconsider(nil)
	k.reconsider(theirs.InUse)
}

// An older build, which records no era, may have made the store's file after the recovery.
func TestANodeKeepsAFileThatListsTheRecoveredOne(t *testing.T) {
	for _, stores := range [][]string{{"a1"}, {"a1", "b1"}} {
		for _, recalled := range []bool{false, true} {
			l := newAfterLoss(t)
			recovered := recoveredOn(l.read(keeping(textOf(l.first), "720h"), 1), now)
			later := l.after(keeping(textOf(l.first), "360h"), 2, recovered.InUse)
			later.Recalled = recalled
			k := l.returns(State{InUse: later, Shared: true})
			if k.meets(recovered, stores...); k.state.InUse.Text != later.Text || recovered.Source(Reports{"c1": k.state.Report()}) == "" {
				t.Errorf("against %v, recalled %v: it reports %+v", stores, recalled, k.state.Report())
			}
		}
	}
}

func TestAStoreThatRemembersGivesWayOnlyToTwoSitesOfItsGroup(t *testing.T) {
	groups := strings.NewReplacer(
		"data: a}", "data: a}, {name: a2, address: '127.0.0.1:11', data: a2, group: g}",
		"data: b}", "data: b}, {name: b2, address: '127.0.0.1:12', data: b2, group: g}",
		"data: c}", "data: c}, {name: c2, address: '127.0.0.1:13', data: c2, group: g}",
		"data: p}", "data: p}, {name: p2, address: '127.0.0.1:14', viewers: '127.0.0.1:15', data: p2, group: g}")
	for _, next := range []string{"agrees", "was recovered"} {
		l := newAfterLoss(t)
		file := groups.Replace(textOf(l.first))
		recovered, own := recoveredOn(l.read(keeping(file, "720h"), 1), now), State{InUse: l.read(keeping(file, "360h"), 2), Shared: true}
		k := l.returns(own)
		if k.meets(recovered, "a2", "b2", "c2", "a1"); k.state.InUse.Text != own.InUse.Text {
			t.Fatal("it gives way before b1 has answered")
		}
		b1 := map[string]State{"agrees": own, "was recovered": recovered}[next]
		if k.meets(b1, "b1"); k.state.InUse.Text != b1.InUse.Text || k.state.era() != recovered.Era {
			t.Errorf("b1 %s: it reports %+v", next, k.state.Report())
		}
	}
}

func TestANodeThatGivesWayKeepsItsHostsFolder(t *testing.T) {
	for _, version := range []string{"pending", "refused", "not yet given"} {
		l := newAfterLoss(t)
		hosts := strings.Replace(textOf(l.first), "data: c}", "data: disk}", 1)
		recovered, own := recoveredOn(l.read(keeping(textOf(l.first), "720h"), 1), now), l.read(keeping(hosts, "720h"), 6)
		kept := State{InUse: l.read(keeping(hosts, "1h"), 5), Own: true}
		switch version {
		case "pending":
			kept.Pending = own
		case "refused":
			kept.Refused = own
		}
		k := l.returns(kept)
		if k.meets(recovered, "a1", "b1"); version == "not yet given" {
			if k.state.InUse.Text != kept.InUse.Text {
				t.Fatal("it takes the other hosts' folders")
			}
			must(t, k.state.Accept(own, now))
		}
		if k.meets(recovered, "a1", "b1"); k.state.InUse.Text != own.Text || !k.live.Confirmed() {
			t.Errorf("%s: it reports %+v", version, k.state.Report())
		}
	}
}

func TestAStoreRemembersAPackagersFileOnceAPeerDoes(t *testing.T) {
	for _, peerRemembers := range []bool{true, false} {
		l := newAfterLoss(t)
		k := l.returns(State{InUse: l.later.recalled(l.later, Report{}), Shared: true})
		peer := k.state
		if peerRemembers {
			peer.InUse = l.later
		}
		if k.meets(peer, "a1"); k.state.InUse.Recalled == peerRemembers {
			t.Errorf("the peer remembers %v: it reports %+v", peerRemembers, k.state.Report())
		}
	}
}

func TestAMissedFileStaysInForceWhenFetchedFromAStoreThatStartedOnIt(t *testing.T) {
	l := newAfterLoss(t)
	empty := l.returns(State{InUse: l.read(textOf(l.later), 0), Fresh: true})
	empty.meets(State{InUse: l.later.givenAt(now), Shared: true}, "a1")
	missed := State{InUse: l.first.givenAt(now.Add(-time.Hour)), Shared: true, Own: true, IsStore: true}
	if missed.Use(empty.state.InUse, true); missed.Pending != nil {
		t.Error("the store proposes its old file again")
	}
}
