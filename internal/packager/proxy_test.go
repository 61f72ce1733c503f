package packager

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// proxyRig is a packager that is no owner of its one channel. A test speaks for the owners.
type proxyRig struct {
	*rig
	now    timeline.Instant
	owners [2]string
	links  []string
}

func newProxyRig() *proxyRig {
	g := &proxyRig{rig: newRig(nil), now: start}
	east := config.Region{Name: "east"}
	for i := range 3 {
		east.Packagers = append(east.Packagers, config.Packager{Name: fmt.Sprint("p", i), Region: east.Name})
	}
	cluster := &config.Cluster{Channels: g.cluster.Channels, Window: g.cluster.Window, Sites: g.cluster.Sites, Regions: []config.Region{east}}
	g.owners = cluster.Owners(east.Name, g.cfg)
	self := slices.IndexFunc(east.Packagers, func(p config.Packager) bool { return !slices.Contains(g.owners[:], p.Name) })
	g.Packager = New(Options{Cluster: cluster, Name: east.Packagers[self].Name, Env: g, Boot: 7, Log: slog.New(slog.DiscardHandler)}, start)
	return g
}

func (g *proxyRig) Link(peers map[string]string) { g.links = slices.Sorted(maps.Keys(peers)) }

func (g *proxyRig) pass(d time.Duration) {
	for end := g.now.Mono + d; g.now.Mono < end; g.Tick(g.now) {
		g.now.Mono += TickEvery
	}
}

func (g *proxyRig) fromOwner(m wire.Message) {
	_ = g.Receive(g.owners[1], wire.Seal(wire.Header{Echo: g.now.Mono}, g.body(m)), g.now)
	g.Flush(g.now)
}

func TestAProxyCountsALeaseFromItsQuestionAndOnlyAtTheOwnersEdge(t *testing.T) {
	g := newProxyRig()
	g.Ask("news", g.now)
	g.pass(400 * time.Millisecond)
	g.fromOwner(gaps(100, 101))
	g.fromOwner(&wire.Vouch{Boot: 8, Asked: start.Mono, Edge: 100, End: config.Forever})
	g.fromOwner(&wire.Vouch{Boot: 7, Asked: start.Mono, Edge: 101, End: config.Forever, Lease: time.Second})
	if g.view.FreshUntil >= start.Mono {
		t.Fatalf("behind the home, or on a word to an earlier run, the view is %+v", g.view)
	}
	if g.fromOwner(gaps(101, 102)); g.view.FreshUntil != start.Mono+relied(time.Second) {
		t.Fatalf("the view is %+v", g.view)
	}
}

func TestAPackagerLinksOnlyToWhatItsViewersNeed(t *testing.T) {
	g := newProxyRig()
	linked := func(when string, want int) {
		t.Helper()
		if len(g.links) != want {
			t.Fatalf("%s it links to %v", when, g.links)
		}
	}
	g.pass(time.Second)
	linked("with no viewer", 0)
	g.Ask("news", g.now)
	g.pass(ownersPatience - choresEvery)
	linked("as a guest", 2)
	g.pass(3 * choresEvery)
	linked("with silent homes", 5)
	for range 2 * (bypassFor + time.Second) / time.Second {
		g.fromOwner(&wire.Vouch{Boot: 7, Asked: g.now.Mono, Edge: 99, End: config.Forever})
		g.pass(time.Second / 2)
	}
	linked("once a home delivers", 2)
	g.pass(idleAfter)
	if linked("once viewers have left", 0); g.view.Role != Unfollowed {
		t.Fatalf("the view is %+v", g.view)
	}
}
