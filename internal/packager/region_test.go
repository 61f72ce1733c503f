package packager

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// A regionRig's slots, and the times of its stores and links.
const (
	regionSlots            = 30
	regionSlot, regionLag  = 2 * time.Second, 160 * time.Millisecond
	leaseMargin, storeTrip = 150 * time.Millisecond, 40 * time.Millisecond
	regionStep             = time.Millisecond
)

// regionRig is a channel's two owners and a proxy, with three stores that lease as real ones do.
type regionRig struct {
	*proxyRig
	cores   map[string]*Packager
	frozen  string
	due     map[time.Duration][]func()
	arrived []time.Duration // of the requests that wait at the proxy

	toStores, betweenPackagers int // questions, and questions and vouches
	waits                      []time.Duration
	envelopes                  []time.Duration // when each went to or from the proxy
	lags                       []time.Duration // from each slot's announcement by a store to its listing at the proxy
}

// regionNode is the Env of one of its packagers.
type regionNode struct {
	*regionRig
	self string
}

func newRegionRig() *regionRig {
	g := &regionRig{proxyRig: newProxyRig(), cores: map[string]*Packager{}, due: map[time.Duration][]func(){}}
	for _, name := range []string{g.owners[0], g.owners[1], g.name} {
		g.cores[name] = New(Options{Cluster: g.cluster, Name: name, Env: regionNode{g, name}, Boot: 7, Log: slog.New(slog.DiscardHandler)}, start)
	}
	g.Packager = g.cores[g.name]
	return g
}

func (g *regionRig) after(d time.Duration, do func()) {
	g.due[g.now.Mono+d] = append(g.due[g.now.Mono+d], do)
}

func (g *regionRig) deliver(from, to string, envelope []byte) {
	if to != g.frozen {
		_ = g.cores[to].Receive(from, envelope, g.now)
		g.cores[to].Flush(g.now)
	}
}

func (g *regionRig) fromStore(store, to string, body []byte) {
	g.deliver(store, to, wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: g.now.Mono}, body))
}

func (n regionNode) Publish(v View) {
	if n.self != n.name {
		return
	}
	if len(n.view.Rows) > 0 && v.Edge > n.view.Edge {
		n.lags = append(n.lags, n.now.Mono-start.Mono-time.Duration(v.Edge-100)*regionSlot-regionLag)
	}
	n.view = v
	n.arrived = slices.DeleteFunc(n.arrived, func(at time.Duration) bool {
		if at <= v.FreshUntil {
			n.waits = append(n.waits, n.now.Mono-at)
		}
		return at <= v.FreshUntil
	})
}

func (n regionNode) Send(to string, envelope []byte) {
	_, items, _ := wire.Open(envelope)
	isStore, body := n.cores[to] == nil, []byte(nil)
	for _, item := range items {
		q, isQuestion := item.Message.(*wire.Question)
		if _, isVouch := item.Message.(*wire.Vouch); !isStore && (isQuestion || isVouch) {
			n.betweenPackagers++
		} else if isQuestion {
			n.toStores++
			body = append(body, n.body(n.testify(to, q, n.now.Mono+storeTrip/2-start.Mono))...)
		}
	}
	if isStore {
		n.after(storeTrip, func() { n.fromStore(to, n.self, body) })
	} else {
		if to == n.name || n.self == n.name {
			n.envelopes = append(n.envelopes, n.now.Mono-start.Mono)
		}
		n.after(regionStep, func() { n.deliver(n.self, to, envelope) })
	}
}

// testify returns a store's answer, so long after the start.
func (g *regionRig) testify(store string, q *wire.Question, since time.Duration) *wire.Answer {
	a := answer(store, 100+timeline.Slot((since+regionSlot-regionLag+storeTrip/2)/regionSlot))
	left := regionSlot - (since+leaseMargin)%regionSlot
	a.Question, a.Slot, a.Leases = *q, 101+timeline.Slot((since+leaseMargin)/regionSlot), [2]time.Duration{left, regionSlot}
	return a
}

// play has a viewer ask the proxy at the times that it chooses, as an origin passes that on.
func (g *regionRig) play(ask func(*Packager, string, timeline.Instant), asksAt func(since time.Duration) bool) {
	for since := time.Duration(0); since < regionSlots*regionSlot; since += regionStep {
		g.now.Mono = start.Mono + since
		for _, do := range g.due[g.now.Mono] {
			do()
		}
		for i, name := range []string{g.owners[0], g.owners[1], g.name} {
			if n := 100 + timeline.Slot(since/regionSlot); since%regionSlot == regionLag && name != g.name {
				g.fromStore("a", name, g.body(gaps(n, n+1)))
			}
			if (since+time.Duration(i)*7*regionStep)%TickEvery == 0 && name != g.frozen {
				g.cores[name].Tick(g.now)
			}
		}
		if since > regionSlot && asksAt(since) {
			if g.now.Mono > g.view.FreshUntil {
				g.arrived = append(g.arrived, g.now.Mono)
			}
			if g.now.Mono > g.view.FreshUntil || since%regionSlot == reloadAt {
				ask(g.Packager, "news", g.now)
				g.Flush(g.now)
			}
		}
	}
}

// reloadAt is when in a slot a blocking reload comes. It waits for the next slot, so the origin always passes it on.
const reloadAt = regionLag + 5*regionStep

func isReload(since time.Duration) bool { return since%regionSlot == reloadAt }

func every(d time.Duration) func(time.Duration) bool {
	return func(since time.Duration) bool { return since%d == 0 }
}

func TestAProxyCostsWhatItsViewersAsk(t *testing.T) {
	for name, c := range map[string]struct {
		ask      func(*Packager, string, timeline.Instant)
		asksAt   func(time.Duration) bool
		messages int // the most, of each of the two kinds
		waits    int // the most requests that find no lease
	}{
		"one visit":        {(*Packager).Ask, func(since time.Duration) bool { return since == 5*time.Second }, 12, 1},
		"blocking reloads": {(*Packager).Await, isReload, 4 * regionSlots, 2},
		"a poll in a slot": {(*Packager).Ask, every(2030 * time.Millisecond), 12 * regionSlots, 9},
	} {
		for _, frozen := range []int{-1, 0, 1} {
			g := newRegionRig()
			if frozen >= 0 {
				g.after(21*time.Second, func() { g.frozen = g.owners[frozen] })
			}
			g.play(c.ask, c.asksAt)
			if max(g.toStores, g.betweenPackagers) > c.messages {
				t.Errorf("%s, with owner %d frozen: %d questions to stores, and %d messages between packagers", name, frozen, g.toStores, g.betweenPackagers)
			}
			if len(g.arrived) > 0 || len(g.waits) > c.waits || slices.Max(g.waits) > storeTrip+TickEvery {
				t.Errorf("%s, with owner %d frozen: requests waited %v, and %d still do", name, frozen, g.waits, len(g.arrived))
			}
		}
	}
}

func TestAProxyWhoseViewerHasLeftCostsOnlyHeartbeats(t *testing.T) {
	const quietFrom, back = 20 * time.Second, 50*time.Second + regionLag + regionStep
	g := newRegionRig()
	g.play((*Packager).Ask, func(since time.Duration) bool { return since == 3*time.Second || since == back })

	quiet := slices.DeleteFunc(g.envelopes, func(at time.Duration) bool { return at < quietFrom || at >= back })
	if most := 2 * len(g.owners) * int(1+(back-quietFrom)/(360*time.Millisecond)); len(quiet) > most {
		t.Errorf("it took %d envelopes, where heartbeats take %d", len(quiet), most)
	}
	if len(g.lags) < regionSlots-3 || slices.Max(g.lags) > colleagueHeartbeat+TickEvery {
		t.Errorf("it listed slots after %v", g.lags)
	}
	if len(g.waits) != 2 || slices.Max(g.waits) > storeTrip+TickEvery {
		t.Errorf("its viewers waited %v", g.waits)
	}
}

func TestAProxyWithViewersHasEachRowAtOnceFromEitherOwner(t *testing.T) {
	for frozen := range 2 {
		g := newRegionRig()
		g.after(32*time.Second, func() { g.frozen = g.owners[frozen] })
		g.play((*Packager).Await, isReload)
		if len(g.lags) < regionSlots-3 || slices.Max(g.lags) > regionStep {
			t.Errorf("with owner %d frozen, it listed slots after %v", frozen, g.lags)
		}
	}
}
