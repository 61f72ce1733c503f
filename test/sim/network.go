package sim

import (
	"time"

	"lockstep/internal/wire"
)

// route is the way from one place to another. Faults stack, so each is a count or a sum.
type route struct {
	delay  time.Duration
	cuts   int
	slower time.Duration // a random extra of up to this much, which also reorders
	loss   int           // percent
	repeat int           // percent
}

// network joins the places. It is worse than the real links, which keep order and never repeat.
type network [][]route

func newNetwork(places int, farthest time.Duration, d dice) network {
	n := make(network, places)
	for a := range n {
		n[a] = make([]route, places)
		for b := range a {
			delay := d.between(ms, farthest)
			n[a][b].delay, n[b][a].delay = delay, delay
		}
		n[a][a].delay = ms / 4
	}
	return n
}

// open reports whether a connection, which needs both directions, works between two places.
func (n network) open(a, b int) bool { return n[a][b].cuts == 0 && n[b][a].cuts == 0 }

// sound reports whether no fault at all lies between two places.
func (n network) sound(a, b int) bool {
	return n[a][b] == route{delay: n[a][b].delay} && n[b][a] == route{delay: n[b][a].delay}
}

// transit is how long one trip takes.
func (w *world) transit(from, to int) time.Duration {
	r := &w.net[from][to]
	if r.slower == 0 {
		return r.delay
	}
	return r.delay + w.dice.skewed(0, r.slower)
}

// Send is the cores' way to a peer. An envelope on its way may outlive its sender or its link.
func (p *process) Send(to string, envelope []byte) {
	header, items, err := wire.Open(envelope)
	if err != nil {
		p.failf("bad envelope", "%s to %s: %v", p.name, to, err)
	}
	p.fold(envelope)
	peer := p.processes[to]
	if s, ok := p.node.(*storeNode); ok {
		s.checkSaid(peer.place, header, items)
		s.ambush.watch(s.site, items)
	}
	r := &p.net[p.place][peer.place]
	lost := !peer.up || r.cuts > 0 || p.dice.chance(float64(r.loss)/100)
	if p.trace != nil {
		p.traceItems(p.name, to, items, lost)
	}
	if lost {
		return
	}
	life := p.life
	deliver := func() {
		if (r.cuts > 0 || !p.up || p.life != life) && p.dice.chance(0.5) {
			return
		}
		if s, ok := p.node.(*storeNode); ok && p.life == life {
			s.noteWitness(peer, header)
		}
		peer.node.receive(p.name, envelope)
	}
	peer.later(p.transit(p.place, peer.place), deliver)
	if p.dice.chance(float64(r.repeat) / 100) {
		peer.later(p.dice.skewed(0, 5*time.Second), deliver)
	}
}

// exchange is how long a request and its answer take over a connection, which resends what is lost.
func (w *world) exchange(a, b int) time.Duration {
	took := w.transit(a, b) + w.transit(b, a)
	for w.dice.chance(float64(min(w.net[a][b].loss+w.net[b][a].loss, 90)) / 100) {
		took += 200 * ms
	}
	return took
}
